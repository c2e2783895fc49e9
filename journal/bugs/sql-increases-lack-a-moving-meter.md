# SQL's increases left out a meter that got its feeder

**Found by** a model checking recorded calls.

**How it showed.** With a condition on `meter`, a meter whose readings were sent again with a feeder was in no row.

**Cause.** The planner listed the meters' feeders, and nothing checked that list after the read.

**Fix.** The plan only names the meters. The engine looks their feeders up in the directory, before the read and after it, and reads again if they differ. Its third read is not narrowed.

**What it costs.** A second look-up. Feeders that a meter has left are read too. `EXPLAIN` no longer names the feeders.

**Tests.** `TestEveryPlanHasItsReadingsOnceWithAMoveBeforeAnyScan`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
