# A full place of backups could not be freed

**Found by** a model testing the operator's tools.

**How it showed.** `backup --keep 1` failed for lack of space each time, and removed nothing.

**Cause.** Pruning ran only after a finished backup, and the manual forbids removing one by hand.

**Fix.** `backup prune` verifies the last finished backup, and prunes down from that. A failed `backup` does not do so unasked, since it promises to remove nothing.

**Test.** `TestOlderBackupsCanBeRemovedWithoutMakingAnother`.

**What that left.** Another model testing backups pruned a full place to 2 and then to 1, and it stayed full. `prune` spared what the failed runs had stored, which no later run could use once the meters had reported again.

It now removes that too. There is no lock, so it first removes those runs' beginnings, and goes on only if the place then lists no later run. A run neither finishes without its own beginning, nor reuses what one with none has stored.
The cost is that the next backup stores afresh what the failed ones had. That left [races with a backup that finishes](prune-races-a-backup.md).
A full folder also ends a run at once now. Each part used to be tried five times first, which took far longer than `--timeout`.

`TestPruningAFullPlaceRemovesWhatFailedRunsStored`, `TestABackupThatIsPrunedAsItFinishesIsNotListed`, `TestABackupThatRunsDuringAPruningLosesNothing`, `TestAFullPlaceEndsABackupAtOnce`.
