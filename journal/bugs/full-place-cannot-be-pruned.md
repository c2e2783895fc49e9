# A full place of backups could not be freed

**Found by** a model testing the operator's tools.

**How it showed.** `backup --keep 1` failed for lack of space each time, and removed nothing.

**Cause.** Pruning ran only after a finished backup, and the manual forbids removing one by hand.

**Fix.** `backup prune` verifies the last finished backup, and prunes down from that. A failed `backup` does not do so unasked, since it promises to remove nothing.

**Test.** `TestOlderBackupsCanBeRemovedWithoutMakingAnother`.
