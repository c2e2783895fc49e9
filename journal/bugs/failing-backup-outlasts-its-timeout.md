# A failing backup or restore outlasted its `--timeout`

**Found by** a model testing the operator's tools.

**How it showed.** A restore onto full disks with `--timeout 5s` ran for over 150 s.

**Cause.** A run ended only when one part had failed five times. Parts take turns, and a machine rests for up to 8 s after each failure, so that took longer the more parts there were.

**Fix.** It also ends when every machine has done nothing but fail for that long. A first form took one failure of each for that, and a tester ended a slow backup with a rolling restart.

**Test.** `TestACrewThatGetsNothingDoneEndsWithItsPatience`, `TestACrewOutlastsARollingRestartDuringSlowTasks`.

**What remains.** A try that outlasts the timeout passes for work, though it may only have waited for a dead range. With three nodes down, a tester's `--timeout 10s` still ran after 130 s.
`TestACrewWhoseTasksFailSlowlyEndsNearItsPatience` is expected to fail.
