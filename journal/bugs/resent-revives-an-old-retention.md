# `loss resent` brought back a retention that had been turned off

**Found by** a model testing recent fixes.

**How it showed.** `forget --accept-loss` was interrupted before it had mended the settings. After `loss resent --all` the survivors' old period was in force, and removed acknowledged readings.

**Cause.** `resent` lifted the marks of points first, and then mended the settings. A range with no mark is believed to hold the last retention.

**Fix.** It mends the settings first. So it now lifts nothing while their range is down.
That turned the retention to `unknown` in released folders that still had a mark. Those have gone by their settings ever since the loss, and keep them as before.

**Test.** `TestResentAfterAnInterruptedLossRevivesNoOldRetention`, `TestResentLiftsNoMarkWhileTheFirstRangeIsDown`.
