# An emptied former keeper holds up the acceptance of a loss

**Found by** a model testing the operator's tools.

**How it showed.** Three nodes were wiped and restarted just after one had ceased to be a keeper. `forget --accept-loss` failed each time with `still copying that history`, and only `status` named the remedy.

**Cause.** No history is written off while a former keeper answers, since it may have the last copy. Nothing tells the leader that this one has none.

**What was done.** When the command fails, it prints the problems of the ranges that are still down, which name the node to stop.

A former keeper that still has a seat now says in its report that its machine has none of the history, and the leader then goes on. That came after `TestARangeThatLostNothingBringsBackARetentionThatIsOff`
had failed once on busy cores: the command gave up after 45 s, and its orders listed one of the emptied nodes twice for the first range, as they do a former keeper. We infer this cause from that.
`TestAnEmptiedFormerKeeperWithASeatHoldsUpNoLoss` shows it, and `TestAFormerKeeperWithASeatAndItsFilesStillPreventsALoss` is its control.

**Left open at first,** for one with no seat. The order does not say which of the named nodes are really empty, so to go by their names could write off history that one of them holds. A former keeper may have no seat, and then sends no report.
It would have to vouch in a new message that it holds nothing. That was not built, since the refusal loses nothing and has a remedy.

**Test.** `TestCopyOfTwoFoldersAcceptsALossOnlyOnceItIsSeparated` requires the list. `TestAnEmptiedFormerKeeperHoldsUpNoLoss` passes since [the rule of three copies](../three-copies.md) added that message.
