# One damaged backup stopped `--keep`

**Found by** a model testing backups.

**How it showed.** With a bad index in one of the last N backups, each later run finished, exited with 1 and removed nothing, until N newer ones had been made. `backup prune` could not free a full place.

**Cause.** Pruning gave up unless it could read the manifest and indexes of every backup that stays.

**Fix.** Only the newest must be readable. A backup has only what the one before it has, and what was stored since that began, so those files are spared for a damaged one.
For the oldest kept backup that means all earlier files of the part, and the command says so. To remove what only the damaged index names was rejected: a read error may pass, and a file may be put back.

**Test.** `TestPruneGoesOnPastAKeptBackupThatIsDamaged`, `TestPruneSaysThatFilesStayForADamagedOldestBackup`.
