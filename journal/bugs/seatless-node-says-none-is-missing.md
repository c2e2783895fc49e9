# A node with an empty disk said that no node is missing

**Found by** a model testing [an earlier fix](unjoined-node-speaks-for-the-cluster.md).

**How it showed.** Through a node that had just started with an empty disk, `node forget --missing` found none missing in 68 of 142 tries, though one was long dead. With `--accept-loss` it could forget nobody, and fail.

**Cause.** Such a node can route before it learns of its seats, and names no other node until then. Being ready, or having any link, passed for leading to the whole cluster.

**Fix.** The command asks again for 8 s until some node that answers has a seat. If none has, plain `--missing` fails. The same case was then wrong in none of 41 tries.

**Cost.** If no running node has a seat, accepting the loss takes 8 s longer, as do `aside` and `upgrade`.

**Tests.** `TestNodesWithNoSeatDoNotSayWhoIsMissing` and `TestForgettingTheMissingFailsIfNoNodeWithASeatAnswers`, which fail without the fix.
