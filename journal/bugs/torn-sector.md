# A torn sector took acknowledged entries

**Found by.** The project, by argument. A model testing storage showed it on real nodes.

**How it showed.** With the last sector of five logs spoilt, a whole answer lacked acknowledged points. It passed for a torn tail.

**Cause.** The log appended into the sector that held the last synced frames, and every start wrote the last synced frames again in place.

**Fix.** The loop ends each sync's units with a filler frame up to a block's end (`Log.Submit`), since positions are fixed before the syncer sees them. The filler is a record that the released program ignores, so the format stands. A start copies the last write to a new file. It costs half a block of log a sync on average.

**On a full disk** there is no room for the copy, and the start went on writing in place. To refuse was tried, and `TestRandomOperations` rightly requires a full log to open.
The write is needed only after a failed `fsync`. So the start syncs, reads the tail back with `O_DIRECT`, and writes only from the first byte that differs, which no sync can have covered.
Where the system has no such read, the node waits for room.

**Test.** `TestATornSectorTakesNoSyncedEntry`, which tears sectors before every change to the disk, `TestAPowerCutWhileAFullDiskOpensTakesNoSyncedEntry` and `TestAFullDiskOpensDurablyAfterAFailedSync`.
