# A copy of the cluster pruned its original's backups

**Found by** a model testing backups.

**How it showed.** A copy's cloned nightly job was let into the live cluster's place, and `--keep 1` removed the live backup.

**Cause.** The manifest had only the id, which copies share.

**Fix.** The manifest holds the root range's lineage, and a place takes only a cluster whose history leads through it. A copy taken after the last backup, or within the root range's pulse of 5 s before its end, cannot be told from the original after a blackout. If it comes first it takes the place, and the original is refused with an error.

**Test.** `TestAPlaceRefusesAnotherHistory`, `TestCopyOfAClusterIsRefusedItsOriginalsPlace`.
