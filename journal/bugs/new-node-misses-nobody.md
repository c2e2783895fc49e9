# A node that has only just joined misses nobody

**Found by** a model testing the wait of `node forget` for a node to join.

**How it shows.** Through a node that has just started with an empty disk, `node forget --missing` said that no node was missing in 68 of 142 tries, though one had been dead for over 9 s.
Before that wait it was 56 of 56, and through another node it is 0 of 56. With three disks lost, `--accept-loss` forgot nobody and failed in 6 of 35. A second run works.

**Likely cause.** `isBlank` takes a node that is ready, or has any link, for one that knows the cluster, though no reply lists a seat.

**Open.** It was found too late for a fix to be tried. `TestKnownBugANodeThatHasOnlyJustJoinedMissesNobody` pins that cause in the model cluster.
