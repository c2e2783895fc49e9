# A register was judged with too little in sight

**Found by** a model testing clients and connectors.

**How it showed.** With monthly readings, one month's query billed a used meter's jump from 2,700 to 61,000 as sure. Six days of false zeros, 10 s apart, cost their use, with a count of 0.

**Cause.** Two readings alone have no pace, and were believed. A long register is booked with 32,768 readings in sight, which the zeros filled.

**Fix.** A lone step that more than doubles the register is in doubt. Equal readings in one bucket are thinned out before anything is booked.

**Test.** `TestIncreaseOfRegistersThatStandOrLeap`, `TestARegisterThatStandsForLongReportsInEveryBucket`.
