# Expired points were served after a stop, and while the first range was down

**Found by** a model testing the record of earlier bugs.

**How it showed.** After all nodes had been killed for 90 s, a point of twice the period's age was served. With three seats of the first range dead, sound ranges served points 25 s after they expired.

**Cause.** Only a running node counted time. And each step first reads the setting, after which reads waited 5 s and went on.

**Fix.** The count is stored against the machine's monotonic clock, with the kernel's boot id, so a stopped process loses none.
Once a step is 15 s overdue by both the count and the clock, a scan that meets an expired point fails. Nothing is hidden, since the setting may have changed.
A piece of a write that would save such a point is refused as unavailable, and not as expired, for the same reason. Its other points wait with it.

**A first try** stored the count once a second, and the nodes were killed sooner. A leader now stores it before it answers a change of the period.

**Cost.** Queries with no start fail during a long outage of the first range or the empty feeder's, if they meet expired points.

**Still open.** When the machines themselves were off, a blackout looks just like clocks that have jumped. The nodes get the same bytes, and in the second case they owe those points.
A trial had scans fail if they met a point that had expired by the clock at the node's start. After 90 s off, 8 of 8 seeds then served none. But after a jump of 90 s in a brief blackout, 8 of 8 refused points that were 12 s old,
and four stories of wrong clocks failed. By the code, a long power cut would also fail backups and queries with no start, until an admin came. That is worse than serving points late, so the trial was dropped.

**Tests.** `TestRetentionCountsOnWhileOnlyTheProcessIsDown` and `TestARangeThatCannotStepServesNoExpiredPointAndRemovesNone`. `TestARangeThatCannotStepAcknowledgesNoExpiredPoint` failed before writes were refused.

## The 15 s

**How it showed.** Two fault runs with periods of seconds saw 20 points that were overdue, and a failed write, while a step was stuck.

**Cause.** A step fell due just when its points had used up their allowance, a hundredth of the period. So any delay was beyond it, and 15 s had to be granted, or each election in the first range would have failed queries.

**Fix.** A range steps after three quarters of the allowance. With a period of 100 hours or more, a step can then be stuck for 15 minutes before any call fails, and no point is served over 5 s late. That holds from about 67 minutes up, with less time to spare.
All waits still go by the whole allowance, so a keeper does not hold reads for a leader of the earlier program.

**Cost.** A third more steps, each of which is a flush: one in 45 minutes.

**What no fix can do.** With shorter periods the quarter is less than an election, so late points or failed queries remain, and we keep the first. After a longer outage calls must fail. The period may have been lengthened meanwhile, so the range may neither serve those points nor hide them, as they could come back.

**Test.** `TestAStuckStepFailsNothingAtFirstAndThenServesNoLatePoint` fails on both counts without the fix.

**A second look,** by reading, found no small mend for short periods. Failing after 5 s is a change of one constant, but fails queries of sound ranges whenever a failover of the first range or the empty feeder's takes that long.
Holding those reads for the other 10 s fails them too, at their deadlines. `TestKnownBugAStuckStepServesExpiredPointsUnderAShortRetention` shows it.
