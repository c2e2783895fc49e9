# A place of backups refused its cluster after an accepted loss

**Found by** a model testing the operator's tools.

**How it showed.** Three of five machines were replaced at new addresses, and the loss was accepted. Every later backup was refused as a copy's, though two nodes had never stopped.

**Cause.** A new branch with most nodes at new addresses is [what a copy shows](copy-prunes-originals-backups.md), and the manifest had nothing else to go by.

**Fix.** It also holds the random number that each node draws at its start. No copy of a folder has that, so one in common proves the cluster to be the same.
To believe any accepted loss was rejected: a copy that shares one address with its original can accept one, and would then prune the original's backups.
So if every survivor has restarted too, or the last backup is of an earlier release, the place still refuses, and says what to do.

**Test.** `TestAPlaceTakesItsClusterAfterAnAcceptedLoss`.
