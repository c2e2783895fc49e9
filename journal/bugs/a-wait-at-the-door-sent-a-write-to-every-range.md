# A wait at the door sent a write to every range

**Found by** a model that read why a cold start on 120 servers was slow to drain. No run on processes has shown it by itself.

**Cause.** A write with a short timeout is not gathered, since it could not wait for the beats. But the HTTP door takes its own wait off the timeout. So in an overload, writes that had stood in line called hundreds of ranges each.

**Fix.** A write that has come through a door is gathered, however little time it has left.

**Test.** `TestAWriteThatHasSpentItsTimeAtADoorIsStillGathered`.
