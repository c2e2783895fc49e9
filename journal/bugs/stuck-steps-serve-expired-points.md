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
