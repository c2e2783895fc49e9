# An exchange at a reset counted its initial reading

**Found by** a model testing the operator's tools, as a lead. We repeated it in a unit test.

**How it showed.** A daily counter was fitted at midnight reading 5, and read 6 an hour later. That hour was 6, with no mark. An exchange that is given only a date falls there.

**Cause.** The initial reading was taken to close the old period, as any reading at a reset does.

**Fix.** The new meter may or may not have been reset. Unless a lower reading shows that it was, it goes on from its initial reading, and the step is estimated.

**Test.** `TestAMeterThatIsFittedAtAResetMayHaveMissedIt`, which failed before.
