# A wave waited for a leader that had been replaced

**Found by** the simulator, when another fix moved its draws.

**How it showed.** A paused node was a write's courier, and also led its range. The write timed out, on 7 seeds of 100. Before the draws moved it did so on 2, which the suite does not run.

**Cause.** Giving up the courier took half of the write's 3 s. The new leader then turned its piece back, and the wave waited out its second for the old leader's answer.

**Fix.** A carried wave gives such a piece back after 0.2 s, as in doubt.

**Test.** `TestACourierThatFailsIsPassedOver`, which now passes on all 100.

**A story that was wrong.** The same draws left one meter unwritten before a story of woken processes cut the directory's majority off. Its first write was rightly refused. That story now writes every meter first.
