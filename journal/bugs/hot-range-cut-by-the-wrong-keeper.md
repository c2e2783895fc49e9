# A hot range was cut where its leader, and not its readers, had been busy

**Found by.** The project, as `TestHotRangeIsSplitAndSpread` failed 6 of 20 runs on a crowded machine.

**How it showed.** The range lost one meter at a time, and its reads did not spread.

**Cause.** Queries for old points all go to the keeper with the best order. The leader chose the cut, and weighed wide scans, by its own samples.

**Fix.** Keepers report the middle of their load and their share of wide scans. A report grows by 10 bytes, and by a key while its keeper is read.

**Test.** `TestALeaderCutsARangeWhereAnotherKeeperIsRead`. The first test is unchanged.
