# A node that had yet to join spoke for the cluster

**Found by** a model, as a [lead](../checks-of-version-5.md#leads).

**How it showed.** Three of five nodes were wiped and started, and the loss was at once accepted through one of them. The command failed after 47.8 s with "the loss is accepted", and both ranges stayed down. Through a survivor it took 3.1 s.
Through an unjoined node, `node forget --missing` found no node missing, `aside list` nothing set aside, and `upgrade` version 4. All three exited with 0.

**Cause.** Those commands find the nodes by way of each other. One with no cluster names no other, and so passed for all.

**Fix.** They ask again for 8 s while the nodes know of no range and no other node. If none has a cluster by then, they fail with its reason. The same case then took 2.7 s.
`node list` still shows such a node as joining.

**Tests.** `TestALossIsAcceptedThroughANodeThatIsAboutToJoin` and `TestANodeThatHasYetToJoinDoesNotSpeakForTheCluster`, which fail without the fix.
