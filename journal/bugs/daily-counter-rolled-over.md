# A daily counter that ended a day just below a power of ten surely rolled over

**Found by** a model testing increases.

**How it showed.** A counter in Wh ended a day at 9,950. The next day had 8,050 for 8,000, as sure.

**Cause.** Each fall was judged alone, and near a top a rollover is likelier than a reset.

**Fix.** A rollover is in doubt if it is whole days from the fall before or after it, within four days.

**Test.** `TestACounterThatEndsADayBelowATopDoesNotSurelyRollOver`. `TestARegisterThatRollsOverOftenIsSure` checks the other side.

**What remains.** The day is marked, but its `sum` is still the rollover's. A weekly or monthly counter has no other reset in reach, so it reads as a register that rolls over. `TestAWeeklyResetBelowATopIsNoSureRollover` is expected to fail, and no fix was tried.
