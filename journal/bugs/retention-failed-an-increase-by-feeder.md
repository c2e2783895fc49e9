# A step of retention failed an increase by feeder

**Found by** a model testing [an earlier fix](step-under-two-feeders-after-a-change.md), which caused it.

**How it showed.** With a retention of 500 s and meters filed under two feeders, 6 of 69 increases of the last 30 s failed with "deleted during the query".

**Cause.** A stay could lose its start only if the later feeder had nothing earlier. But ranges take their steps at different times, so that feeder often has.

**Fix.** A stay may also lose its start if what is left reaches back to the window's start. No step in the window can then change feeder.

**What remains.** The query can still fail if the loss reaches its window, as 5 of 155 of the last hour did. Where a whole stay goes, its steps would otherwise be given twice. Where only copies go they would not, but a sighting does not record which are copies.

**Tests.** Three cases of `TestALaterFeederKeepsToWhatAnEarlierWasGiven`. `TestAnIncreaseIsServedWhileAStayInItsWindowExpires` is expected to fail.
