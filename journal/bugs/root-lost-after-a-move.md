# The root range cannot be founded again after a move

**Found by** a model checking [the rule for moves](../moves-and-copies.md) on real processes. It was there before that change.

**How it showed.** Of twelve nodes, the root range's five lost their disks. All were started at new addresses, with the other folders separated. `forget --accept-loss` failed each time, and no range served.

**Cause.** The range beside the root must have a leader to replace it. A seat that has moved does not recover until the root range has.

**Still open.** No fix was tried. An order to replace the root could end that wait in a separated folder. The command would also need the lost range's route from nodes that are astray, which give none.

**Test.** `TestTheRootRangeIsFoundedAgainAfterAMove` is expected to fail. `TestTheRootRangeIsFoundedAgainAfterABlackout` is the same story at the old addresses, and passes.
