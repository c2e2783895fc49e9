# An empty process under a running node's name blamed `--join`

**Found by** a model testing the operator's tools.

**How it showed.** It never exited, and said that `--join` led to no cluster.

**Cause.** Peers answer no knock of a second process, so it took their word that the name was in use for a stranger's call. A knock at the first process itself looked like a node's knock at its own address.

**Fix.** A node with no cluster believes that word, unless `--cluster` rules the sender out. The first process gives it too.

**With no seat.** No partner watches such a node, so either process could count as the first at each peer, or no peer hear both. To have peers watch it would cost heartbeats that grow with the cluster.
The two now settle it between them, and the one that has run for less time stops. They meet by a peer's word, or by the tree's sample of light machines, which always has one with no seat.

**Tests.** `TestAnEmptyProcessUnderALiveNameIsToldToStop`, `TestASecondProcessUnderASparesNameIsToldToStop`.
