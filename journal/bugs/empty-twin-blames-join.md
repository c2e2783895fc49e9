# An empty process under a running node's name blamed `--join`

**Found by** a model testing the operator's tools.

**How it showed.** It never exited, and said that `--join` led to no cluster.

**Cause.** Peers answer no knock of a second process, so it took their word that the name was in use for a stranger's call. A knock at the first process itself looked like a node's knock at its own address.

**Fix.** A node with no cluster believes that word, unless `--cluster` rules the sender out. The first process gives it too.

**Still open.** A node with no seat has no partner that watches it, so either process may count as the first at each peer. To have every peer watch it would cost heartbeats that grow with the cluster.

**Test.** `TestAnEmptyProcessUnderALiveNameIsToldToStop`. `TestASecondProcessUnderASparesNameIsToldToStop` is expected to fail.
