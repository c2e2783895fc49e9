# Reads waited for a step of retention that could not come

**Found by** a model testing with skewed clocks. It came with [the wait for expiry after an outage](expired-points-served.md).

**How it showed.** After a node with a clock three hours slow had set the retention, queries got 503 for some seconds, and again after each split. A long blackout did the same to splits.

**Cause.** A seat holds reads for up to 5 s, once, while its clock says that a step is overdue. If the range's count is behind the clocks, that stays true, and all keepers of a new range waited together.

**Fix.** A split's right half takes over its parent's wait. A seat whose range was running and on time a moment ago does not wait at all.
At first that covered only a new setting. A model testing it then failed queries of sound ranges by stopping the empty feeder's range, without which no range steps.

**Test.** `TestASplitHoldsNoReadsForAStepThatNeverComes`, `TestASlowAdminClockHoldsNoReads`, `TestARangeThatHasRunAllAlongHoldsNoReadsForAStep`.
