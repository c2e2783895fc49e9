# A step of retention failed an increase by feeder

**Found by** a model testing [an earlier fix](step-under-two-feeders-after-a-change.md), which caused it.

**How it showed.** With a retention of 500 s and meters filed under two feeders, 6 of 69 increases of the last 30 s failed with "deleted during the query".

**Cause.** A stay could lose its start only if the later feeder had nothing earlier. But ranges take their steps at different times, so that feeder often has.

**Tried and undone.** A stay could also lose its start if what was left reached back to the window's start. But a sighting only counts its readings, so that hid any loss inside the window too.
A model testing it deleted both ends of a stay, and got 695.7 where 690 was used. A refusal is the lesser harm.

**Fix.** The later feeder [adds nothing for that stay's time, and is marked](../estimates.md#between-an-increases-passes). A right figure would have to count a stay's readings in the window apart, and record which are copies.

**Tests.** `TestAnIncreaseIsServedWhileAStayExpires`. `TestALaterFeederKeepsToWhatAnEarlierWasGiven` forbids a wrong sum in these cases.
