# A pull left a reading under two feeders

**Found by** a model reading the project's own records. The promises allowed it.

**How it showed.** A reading got its feeder while a slow reader pulled the empty one. The copy had it under both until the next pull.

**Cause.** Nothing tied the named feeders' points to what the copy held with no feeder.

**Fix.** A point that this pull gave with no feeder is left out under its feeder, and that range's mark stays, so the next pull moves it. If an earlier pull gave it, the empty feeder is asked again, and just that point's deletion follows.

**Rejected.** Giving all late deletions would leave other readings in neither place. Failing at any move would refuse ordinary pulls. A mark for each such meter would make cursors grow for good.

**Wrong at first.** A model testing the fix found that a drop of many series was not cut around the given points, so a reader who took a pull in order lost them. A bound on the deletions also failed pulls once the record blurred. Now only meters that have had no feeder get any.

**What it costs.** The next pull repeats that range's changes, or all its points after a first pull. A pull holds up to about 50 MiB more. It fails at such a deletion once its memory of the empty feeder is full.

**Tests.** `TestAWholePullLeavesEachReadingOnceWithAMoveBeforeAnyScan` and `TestAWideDeletionSparesThePointsThatWereGiven`.
`TestAWideDeletionSparesThePointsThatWereGiven` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
