# An emptied former keeper holds up the acceptance of a loss

**Found by** a model testing the operator's tools.

**How it showed.** Three nodes were wiped and restarted just after one had ceased to be a keeper. `forget --accept-loss` failed each time with `still copying that history`, and only `status` named the remedy.

**Cause.** No history is written off while a former keeper answers, since it may have the last copy. Nothing tells the leader that this one has none.

**What was done.** When the command fails, it prints the problems of the ranges that are still down, which name the node to stop.

**Still open.** The order does not say which of the named nodes are really empty, so to go by their names could write off history that one of them holds. A former keeper may have no seat, and then sends no report.
It would have to vouch in a new message that it holds nothing. That was not built, since the refusal loses nothing and has a remedy.

**Test.** `TestCopyOfTwoFoldersAcceptsALossOnlyOnceItIsSeparated` requires the list. `TestAnEmptiedFormerKeeperHoldsUpNoLoss` is expected to fail, and requires that the remedy works.
