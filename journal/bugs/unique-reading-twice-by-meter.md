# With unique ids, a meter's query gave a reading twice

**Found by** a model checking recorded calls.

**How it showed.** Feeders 1 and 9 were asked for while the reading was corrected under feeder 3. The answer had the new value beside the old. Values that differed before the declaration also came twice, and `latest` gave either.

**Cause.** The debt was on a feeder that the query did not read. The merge passed on any values that differed.

**Fix.** At two values, the meter is read again, with a probe of that reading on each other feeder, which waits for its debt. If they still differ, the query fails and names the reading, or has the meter as a gap.

**Rejected.** Giving the first feeder's value would hide a stored clash. A probe that waited for a moment with no debt starved queries beside steady corrections, as a model testing the fix found. One that is turned back now has the values read again.

**What it costs.** Only a query that meets two values pays, and it then needs the ranges of all the meter's feeders.

**Tests.** `TestAMetersQueryWaitsForTheDebtOfAFeederThatItDoesNotName` and `TestAUniqueIDsTwoStoredValuesMakeNoWholeAnswer`.
Both failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
