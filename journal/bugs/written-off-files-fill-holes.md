# A returned machine handed out files from before an accepted loss

**Found by** a model reviewing the code, and a model testing replication and recovery.

**How it showed.** Three machines were switched on again after their loss was accepted. Keepers copied empty histories from them, and a query got 3,561 of 5,001 later points while `status` said healthy.

**Cause.** A copy was served from any store whose span and index covered it, whatever history the index belonged to.

**Fix.** A range's state lists its forks, and the manifest has each store's last. A store that was fed past the next fork is neither a source nor kept by a keeper.
Comparing epochs alone was rejected: a former keeper's files from before the fork may be the only history left. Losses that an earlier release accepted are not in the list.

**Test.** `TestFilesFromBeforeALossFillNoHole`.
