# Restoring a sound backup of version 4 disputed later corrections

**Found by** a model testing the operator's tools.

**How it showed.** Readings that the backup had with no feeder were corrected under one, before or during the restore. Their queries then failed until they were written again.

**Cause.** For any such backup, the survey took every differing pair for a hidden correction, though one of the two values was not the backup's.

**Fix.** The command already compares the backup's copies. If none differs, and the backup is whole, it is restored as one of version 5 is. That costs nothing.

**Still open.** If the backup has such a pair, or the cluster is at version 4, later corrections are marked too. Nothing is lost. The order would have to list the pairs, which was not tried.

**Tests.** `TestASoundBackupOfVersion4DisputesNoLaterCorrection` failed without the fix. `TestKnownBugABackupWithAHiddenCorrectionDisputesLaterOnes` shows the rest.
