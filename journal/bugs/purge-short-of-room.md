# Deleted bytes stayed on a disk that had room to rewrite them

**Found by.** A model testing storage.

**How it showed.** A file of 3.1 MB was not rewritten in ten minutes, with 4.9 MB free. By reading, a large merge with no room also kept a small purge waiting for good.

**Cause.** Every merge asked for twice its inputs' size, and a store whose best merge did not fit was passed over.

**Fix.** Where the merge does not fit, any one file that must be rewritten is taken in its place, if one copy of it fits.

**Test.** `TestAPurgeNeedsRoomForOnlyOneCopy`, `TestAMergeWithNoRoomHoldsUpNoPurge`.
