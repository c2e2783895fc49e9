# A copy of a folder that was once separated passed for its original

**Found by** a model testing the fixes for copies.

**How it showed.** A lone copy took the place of a node that was down, and a delete that was sent to the copy erased the live cluster's points.

**Cause.** A separated folder counts as linked at its first start, wherever that is, and counted so at that address for ever.

**Fix.** A start at any other address ends that.

**Still open.** Two copies of a folder that has not started since `node separate` are alike, so each takes itself for the original.

**Test.** `TestACopyWhereASeparatedClusterFirstRanReplacesNoOriginal`. `TestACopyOfAFolderThatWasJustSeparatedReplacesNoOriginal` is expected to fail.
