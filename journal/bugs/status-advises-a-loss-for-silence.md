# Status advised accepting a loss for silence alone

**Found by** runs on starved nodes, and repeated by a model that paused eight of twelve nodes for 6 s.

**How it showed.** Just after a whole export, `status` advised empty folders and `--accept-loss`. After a split beside a silent seat, it briefly advised `node forget` for a range that was being served.

**Cause.** Seats that had not reported counted as lost.

**Fix.** `--accept-loss` is named only once all five nodes have answered that they have no seat in the range, or every keeper has reported or been forgotten. A new leader first waits for its seats' reports.
The nodes already gave those answers to their neighbours' announcements, so it costs no call.

**Tried first.** Sending the operator to plain `node forget` was a dead end for five emptied nodes, since it refuses a node that runs.

**Test.** `TestSilenceIsNoReasonToAcceptALoss`, `TestASplitBesideASilentSeatRaisesNoFalseAlarm`. `TestLossOfAllFiveSeatsCanBeAccepted` still gets the advice.
`TestSilenceIsNoReasonToAcceptALoss` and `TestASplitBesideASilentSeatRaisesNoFalseAlarm` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out), as did `TestASilentKeeperIsNoReasonToAcceptALoss`.

**Afterwards,** an earlier bug's script showed that the new advice left out former keepers, whose disks may hold the history. It names them again.
