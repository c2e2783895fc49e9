# Stopping a node killed the fault run's SQL parser

**Found by** a model that repeated `TestNoCallFailsInARollingUpgrade`, which had long [failed now and then](../steady-tests.md#the-rolling-upgrade).

**How it showed.** Two of eight runs on two cores failed `no-service`, each with two calls that ran out of their 6 s. All four were SQL statements.
In each record, every statement stood still twice, for 5 to 6.5 s, and then all ended together. No other read took over 3.7 s.

**Cause.** The recorder parses SQL in a child process, which asks Linux to kill it when its parent dies. Linux means the *thread* that forked it.
Each node of a local cluster has a goroutine that locks a thread, and it returned without unlocking, so Go ended that thread. So each of the run's 20 or so stops could kill the parser.
A new one needs 2.3 s of a core. That passed unseen on an idle machine, and outlasted the deadline on a busy one, which is why starving got the blame.

No node or gateway ends a thread, so only the test was harmed.

**Fix.** The goroutine unlocks its thread. It costs nothing, and the upgrade test is unchanged.

**Test.** `TestStoppingProgramsEndsNoThread` failed 5 times of 5 without the fix. With it, the upgrade test passed 5 runs of 5 on the same cores, and each had one parser from start to end.

**A wrong guess.** We first suspected that the parser leaked until it passed its limit on memory. It stayed at 38 MB through 3,000 statements.

This does not explain the wide writes that failed on starved cores and slow disks in the earlier runs.
