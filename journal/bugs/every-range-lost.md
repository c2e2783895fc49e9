# No loss could be accepted if every range had lost all five machines

**Found by** two models testing accepted losses. The release has it too.

**How it showed.** Five machines held every seat and were emptied, and spares ran on. `status` advised `forget --accept-loss`, which failed each time, and `init` refused.

**Cause.** A range with no log left is [founded again by a neighbour](range-with-no-log-left.md), and there was none.

**Fix.** Once its five nodes have answered with no log, the first of them makes the root range, empty and marked. The order holds only for that start of that node, and only while it has no log,
so a repeated or late one makes no second. The other four are empty disks, whose loss is accepted as usual. The root range then founds the rest.

**Again.** A model testing that fix emptied the founder just after it had begun. It founded a second time before it had heard of the first from the others, and they took each other for copies.
The command now waits until no node knows of a later history than the founder.

**What is left.** The five nodes are those of the newest route that anyone has. If every node that answers missed the range's move to five other machines, those are like the [old disks of a range that was given up](given-up-range-comes-back.md).

**Test.** `TestLossOfEveryRangeCanBeAccepted`, `TestAFounderWaitsUntilItHasHeardOfAnEarlierFounding`.
