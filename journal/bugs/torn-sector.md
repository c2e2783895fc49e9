# A torn sector took acknowledged entries

**Found by.** The project, by argument. A model testing storage showed it on real nodes.

**How it showed.** With the last sector of five logs spoilt, a whole answer lacked acknowledged points. It passed for a torn tail.

**Cause.** The log appended into the sector that held the last synced frames, and every start wrote the last synced frames again in place.

**Fix.** The loop ends each sync's units with a filler frame up to a block's end (`Log.Submit`), since positions are fixed before the syncer sees them. The filler is a record that the released program ignores, so the format stands. A start copies the last write to a new file. It costs half a block of log a sync on average. On a disk with no room for the copy the start still writes in place: a log that cannot open could never free space.

**Test.** `TestATornSectorTakesNoSyncedEntry`, which tears sectors before every change to the disk.
