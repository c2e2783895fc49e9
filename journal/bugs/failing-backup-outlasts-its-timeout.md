# A failing backup or restore outlasted its `--timeout`

**Found by** a model testing the operator's tools.

**How it showed.** A restore onto full disks with `--timeout 5s` ran for over 150 s.

**Cause.** A run ended only when one part had failed five times. Parts take turns, and a machine rests for up to 8 s after each failure, so that took longer the more parts there were.

**What failed.** Ending once every machine had failed let a rolling restart end a slow backup. Counting each machine's failures in a row, but not those of long tries,
took a wait for a dead range for work: with three nodes down, another tester's `--timeout 10s` still ran after 130 s.

**Fix.** A node now says each second whether its task has moved points. Once tasks have been failing for the timeout, with none done and none still moving after that long,
no more are begun. The run ends if those under way fail too, so it never cuts off work that would have succeeded. A part that moves and then fails counts as headway only five times.

**Test.** `TestACrewWhoseTasksFailSlowlyEndsNearItsPatience`, `TestACrewThatGetsNothingDoneEndsWithItsPatience`, `TestACrewOutlastsARollingRestartDuringSlowTasks`, `TestACrewOutlastsBriefOutagesBesideDeadMachines`, `TestACrewEndsThoughItsTasksMoveBeforeTheyFail`.
