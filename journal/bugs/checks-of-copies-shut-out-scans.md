# After an overload, checks of copies shut out scans

**Found by** a model tracing why queries went on failing after 8 s on a fifth of the cores.

**How it showed.** From 3 to 9 s after it, 3% of all queries failed. They were those that no copy can answer, such as a meter's day, of which up to 94% were refused as busy.

**Cause.** Checks and short scans shared one queue. While collectors sent their backlog, some thirty checks stood in it at each node, and none is ever refused. So the queue's wait said "busy" to every scan.
Each check also gave way after a millisecond and went to the back. All thirty then ended together, after 2 to 6 s.

**Fix.** Checks have a class of their own, with 8 shares, and writes have 96 in place of 64. One that has begun goes on before the next.

**Test.** `TestACheckThatGivesWayGoesOnBeforeLaterOnes`. Only [the runs](../recovery.md#a-brief-overload) show the refusals.

**Cost.** Beside a flood of writes, scans have 11% of the turns, where they had 16.
