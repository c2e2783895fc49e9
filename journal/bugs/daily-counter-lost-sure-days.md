# A sound daily counter lost sure days

**Found by** a model testing [an earlier fix](false-reading-beside-a-rollover.md), which caused it.

**How it showed.** Counters of about 9,500 Wh a day, read hourly, had 160 sure days of 280, where they had had 215. No sum changed.

**Cause.** A reset was in doubt if leaving out the reading before it would make it a rollover. That is so of any counter that passes a power of ten just before its reset.

**Fix.** The rule passes over a fall that is whole days from the one before or after. 215 days are sure again, and none of them is wrong.

**Cost.** The rule no longer guards a register that rolls over twice within four days, at the same time of day.

**Test.** `TestADailyCounterThatPassesATopBeforeItsResetIsSure`.

**What failed.** At first that held for registers that are read daily too, whose falls are always whole days apart. A model testing it got sure days of 38 and 10, for 24 each, beside false zeros.
It now needs readings under half a day apart. `TestFalseZerosMakeNoRestartBesideATopSure`.
With closer readings, false zeros still count as a fall, and no fix was tried. `TestFalseZerosDaysLaterMakeNoHourlyRestartSure` is expected to fail.
