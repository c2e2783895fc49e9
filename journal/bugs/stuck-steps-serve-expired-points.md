# Expired points were served after a stop, and while the first range was down

**Found by** a model testing the record of earlier bugs.

**How it showed.** After all nodes had been killed for 90 s, a point of twice the period's age was served. With three seats of the first range dead, sound ranges served points 25 s after they expired.

**Cause.** Only a running node counted time. And each step first reads the setting, after which reads waited 5 s and went on.

**Fix.** The count is stored against the machine's monotonic clock, with the kernel's boot id, so a stopped process loses none.
Once a step is 15 s overdue by both the count and the clock, a scan that meets an expired point fails. Nothing is hidden, since the setting may have changed.
A piece of a write that would save such a point is refused as unavailable, and not as expired, for the same reason. Its other points wait with it.

**A first try** stored the count once a second, and the nodes were killed sooner. A leader now stores it before it answers a change of the period.

**Cost.** Queries with no start fail during a long outage of the first range or the empty feeder's, if they meet expired points.

**Still open.** When the machines themselves were off, a blackout looks just like clocks that have jumped. Refusing on clocks alone would fail queries after each long power cut until an admin came, and was not tried.

**Tests.** `TestRetentionCountsOnWhileOnlyTheProcessIsDown` and `TestARangeThatCannotStepServesNoExpiredPointAndRemovesNone`. `TestARangeThatCannotStepAcknowledgesNoExpiredPoint` failed before writes were refused.
