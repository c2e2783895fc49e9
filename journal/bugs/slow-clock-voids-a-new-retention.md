# A new retention succeeded and dropped nothing

**Found by** a model testing the core with wrong clocks.

**How it showed.** One node's clock was 100 days slow, and two others were down. `retention 30d` counted 45 points, exited with 0 and dropped none.

**Cause.** A range takes a new period at a time that three of its clocks have reached, which was the slow one. The command did not look at how far each had come.

**Fix.** It fails, and names the clocks, if any range is over a minute short of the time by which the points were counted. The setting stands.
Once the clocks are right they look like a jump, so the period must be set again, as the error and `status` say.

**Not done.** Letting the ranges catch up to the setting's version by themselves. After one admin's fast clock, that would switch off the guard against jumps.

**Test.** `TestARetentionThatLeavesWhatItCountedFails`.
