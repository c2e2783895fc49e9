# Just after a move the old seat still counts

**Found by.** The simulator.

**How it showed.** The old seat and two others were lost, and the range stopped with three of its five seats running.

**Cause.** The survivors have not heard that the move has ended. They cannot tell three dead seats from three that are cut off and have elected a leader under the old voters, which may have taken writes.

**Fix.** None is safe in that state. The nearest is to call a move ended only when three of the five have synced a commit index past its end. That needs a field in reports, and is not built.

The argument was checked again, and holds even if all three survivors have the entry that ends the move. Raft changes its voters when it applies an entry, and the three that are gone may
not have known the joint entry to be committed. To call the move ended later would change only the report, and not the moment at which the three losses stop the range. No acknowledged write is at risk.

**Test.** It takes three failures, so the manual now states it as a limit. `TestJustAfterAMoveTwoLossesAndTheOldSeatStopARangeAndLoseNothing` holds it to that.
