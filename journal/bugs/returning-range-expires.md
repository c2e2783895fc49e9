# A range that returned expired points after `retention off`

**Found by.** A model testing storage.

**How it showed.** A range was down when the retention was turned off. On its return it removed all that had aged meanwhile: 10 to 14 of 40 points.

**Cause.** A leader stepped by the setting in its own log, and a node read the cluster's only every 30 s. A late call with an old setting also went by the present time.

**Fix.** The leader takes the time, the node then reads the setting, and the step to that time is proposed only if the versions agree. A setting is adopted no further than its version, which is the admin's time of day. It costs a small read of the first range for each step, and nothing expires while that range is down.

**Test.** `TestARangeThatMissedTheEndOfRetentionRemovesNothing`, `TestALateCallOfAnOldRetentionRemovesNothingNew`.
