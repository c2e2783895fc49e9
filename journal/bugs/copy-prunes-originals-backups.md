# A copy of the cluster pruned its original's backups

**Found by** a model testing backups.

**How it showed.** A copy's cloned nightly job was let into the live cluster's place, and `--keep 1` removed the live backup.

**Cause.** The manifest had only the id, which copies share.

**Fix.** The manifest holds the root range's lineage, and a place takes only a cluster whose history leads through it.
A copy taken after the last backup has such a history, as the original has after a blackout. So the manifest also holds the nodes' addresses, and a cluster that has recovered since must still have most of them.
The cost: a cluster that moves during a blackout needs a new place.

**What remains.** A copy at the very same addresses, in a cloned network, sends the bytes that its original would after a blackout. If it comes first it takes the place, and the original is refused with an error.
Refusing after every blackout would close that, but would stop the nightly backups of every cluster that has had one, so it was not done.

**Test.** `TestAPlaceRefusesAnotherHistory`, `TestCopyOfAClusterIsRefusedItsOriginalsPlace`, `TestAPlaceRefusesAClusterThatWasStartedElsewhere`, `TestCopyThatIsNewerThanTheLastBackupIsRefusedItsPlace`.

**Since.** With [stamps](../stamps.md) a copied folder serves nobody. `TestCopyAtItsOriginalsAddressesServesNobodyUntilItHasMoved`.
