# A copy of a folder that was once separated passed for its original

**Found by** a model testing the fixes for copies.

**How it showed.** A lone copy took the place of a node that was down, and a delete that was sent to the copy erased the live cluster's points.

**Cause.** A separated folder counts as linked at its first start, wherever that is, and counted so at that address for ever.

**Fix.** A start at any other address ends that.

**Second fix.** Two copies of a folder that had not started since `node separate` were still alike. Separation now [links nothing](../moves-and-copies.md).

**Test.** `TestACopyWhereASeparatedClusterFirstRanReplacesNoOriginal`, `TestACopyOfAFolderThatWasJustSeparatedReplacesNoOriginal`.
