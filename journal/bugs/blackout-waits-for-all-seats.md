# After a blackout a range waits for all five seats

**Found by.** The design's model.

**How it showed.** With one machine gone for good, the range is down until `node forget`.

**Cause.** Take two runs. In one, C and D are down, and A, B and E acknowledge a write. After a blackout A and B come back with older disks, and E is slow. In the other the write was never sent, and E is dead. A to D hold the same bytes and hear the same in both.

**Fix.** None exists under the promises: to serve in the second run is to lose the write in the first, with only two old disks. `forget` on a timer would be a weaker promise. Six seats with a commit on four would bear one silent seat.

**Test.** `TestARangeReturnsFromABlackoutWithoutOneMachine`, expected to fail.
