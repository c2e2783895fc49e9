# Just after a move the old seat still counts

**Found by.** The simulator.

**How it showed.** The old seat and two others were lost, and the range stopped with three of its five seats running.

**Cause.** The survivors have not heard that the move has ended. They cannot tell three dead seats from three that are cut off and have elected a leader under the old voters, which may have taken writes.

**Fix.** None is safe in that state. The nearest is to call a move ended only when three of the five have synced a commit index past its end. That needs a field in reports, and is not built.

**Test.** `TestARangeBearsTwoLossesAndItsOldSeatsJustAfterAMove`, expected to fail.
