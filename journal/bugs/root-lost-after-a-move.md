# The root range could not be founded again after a move

**Found by** a model checking [the rule for moves](../moves-and-copies.md) on real processes. It was there before that change.

**How it showed.** Of twelve nodes, the root range's five lost their disks. All were started at new addresses, with the other folders separated. `forget --accept-loss` failed each time, and no range served.

**Cause.** The range beside the root must have a leader to replace it. A seat that has moved does not recover until the root range has.

**Fix.** The order to replace the root ends that wait, for the one range that is to do it, and only in a separated folder. Nodes that are astray give the command the lost range's names, without addresses.
That passed in the simulator and failed on processes, where that range had emptied seats too. Those now take the order from a separated seat's report.

**What is left.** A model testing that fix left only spares, and moved them. A spare that has moved drops its hints, so no node can name the lost range. No fix was tried: no data is left, and a new cluster serves as well.
Since [stamps](../stamps.md), a mover keeps its hints and needs no separating: `TestSparesThatHaveMovedCanNameTheRootRange`.

**Test.** `TestTheRootRangeIsFoundedAgainAfterAMove`, `TestLossOfTheFirstRangeCanBeAcceptedAfterAMove`, and `TestTheRootRangeIsNotFoundedAgainInWhatMayBeACopy`.
