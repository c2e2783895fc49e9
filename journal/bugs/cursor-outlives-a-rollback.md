# A cursor outlived a rollback into its own pull

**Found by** a model reading the project's own records.

**How it showed.** All five disks went back to a moment within a pull. The next pull passed, and the copy kept points that the cluster had lost.

**Cause.** A cursor had the index at which the record was taken, and the scans come later.

**Fix.** Every pull asks again after its reads, and the cursor keeps that index too. It is refused unless the range's history leads through both.
A pull that stopped halfway does not know how far it saw. Refusing its cursor after any blackout would refuse sound ones, since a blackout is what stops pulls. So the next pull clears those ranges' keys, and gives them again.

**A second cause,** which the new test found. A branch begins one entry after its leader's empty one, so the loss of just one entry passed, also with the old cursors.
A seat that ran on could soundly give out that index, so this too is sent again and not refused. If several leaders fail in turn before one logs its branch, as many entries can still pass unnoticed; no run has shown that.

**What it costs.** A first pull makes one more call for each range, and a cursor has up to 20 bytes more for each. The field waits for version 5, since an earlier gateway could not read it. Older cursors work as they did.
A backup's cursor has no such index, so a later backup may keep points that a rollback lost.

**Tests.** `TestACursorIsRefusedAfterARollbackIntoItsPull`, `TestACopyKeepsNoPointOfOneEntryThatARollbackLoses` and `TestAPullThatIsResumedAfterARollbackKeepsNoLostPoint`, all seen to fail without it.
