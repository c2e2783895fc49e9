# `purge` passed over a file that could not be removed, or was put back

**Found by** a model testing deletes under disk faults.

**How it showed.** One unlink of a rewritten file met a quota. The shortage ended, `purge` passed, and the deleted readings stayed on that disk until a restart. So they did in a file that was missing at a start, and put back later.

**Cause.** The store forgot a file whether or not it had gone, and looked for unknown files only at a start.

**Fix.** A file stays counted, and is tried again, until its removal is synced. The audit, every 2 s, sets aside any file of points that no store or writer has, and `purge` looks for such files itself.

**Test.** `TestAFileThatCouldNotBeRemovedIsARemnantUntilItIs`, `TestAFileThatNoStoreHasIsReportedAndSetAside`.
