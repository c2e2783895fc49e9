# An emptied node with dead seeds never rejoined

**Found by** the simulator.

**How it showed.** Its cluster called it, and it ignored the calls.

**Cause.** A blank node cannot tell its own cluster's call from a stranger's.

**Fix.** With `--cluster`, it follows a caller of that id, once its seeds have had 2 s to answer.

Without an id, once all its seeds have been silent for 10 s, it asks a caller to answer in the place of one. The caller does if that address is in its own `--join` or is a partner's, so the node still joins only the cluster that `--join` leads to.
A separated copy has those addresses too, and so never answers, and nor does a node that has just changed address.

**Rejected.** An id in the nodes' credentials: those are handed out before `init`, so it would be as much work as `--cluster`.

**What it risks.** A new cluster's first node may take an address, and name seeds, of an old one that still runs elsewhere. If it is alone for 10 s it joins the old one, and `init` then refuses.
It must have the old one's credentials too, or both must be on loopback. Its disk, its flags and all that it hears are then those of an emptied member, so no rule can tell the two apart.
Requiring `--cluster` again would, but an emptied node would then need an operator. `TestANewClustersFirstNodeOnOldAddressesStaysOutOfTheOldOne` is expected to fail.

**Tests.** `TestEmptiedNodeThatNamesItsClusterRejoinsWithNoSeed`, `TestAnEmptiedNodeRejoinsThoughItsSeedsAreDown`, `TestAnEmptiedNodeFollowsNoCallerThatDoesNotKnowItsSeeds`, `TestAnEmptiedNodeFollowsNoSeparatedCopyThatKnowsItsSeeds`.
