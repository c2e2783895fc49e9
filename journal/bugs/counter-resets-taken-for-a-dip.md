# A counter's resets were taken for false readings, and called sure

**Found by** a model testing increases.

**How it showed.** A counter that is reset each midnight used 18 to 22 kWh within one reading. Days were booked as about 0, with a count of 1. Likewise any counter lost a day if a burst took it past the day before's total just after its reset.

**Cause.** Each fall was weighed alone, and a leap from zero shows no pace. So false zeros cost far less than a reset and a leap.

**Fix.** Both give the same readings, so the figure stays and is put in doubt: wherever low readings are called false, and two falls within four days may be resets.
A fall may be one if the register stays down, if the next or last fall is whole days away, or if the register rises only from zero.
Without the time of day, 29 of 300 generated counters were still wrong and sure, as their totals happened to rise for days.

**Cost.** A true register that reads zero at the same time on two days, or twice while it stands idle, is left out of `count` there.

**What remains.** If the first reading after a reset is already above the last, nothing falls. That is a limit in the manual, and a declared reset makes it right: `TestAPlausibleRiseIsUseUnlessAResetIsDeclared`.

**Test.** `TestACountersNightsAreNotSurelyFalseZeros`, `TestAResetThatABurstFollowsIsNotSurelyADip`.
