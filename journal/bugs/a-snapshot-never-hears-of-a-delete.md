# An open cursor gives erased readings for ever

**Found by** a model testing SQL cursors beside deletes.

**How it showed.** `purge` passed 5 s after a delete. A cursor that was already open gave all 100 erased readings 575 s later, where the manual allows nine minutes.

**Cause.** A pin was given up only for a *file* that it alone kept. Readings that were in memory when it was taken lie in its snapshot of the head, which no delete looked at.
Nor was such a pin given up when its keys moved to another node, after which no delete could reach it.

**Fix.** A delete looks for its points in each pin's snapshot, and notes itself there. A snapshot of keys that have been handed on counts as a file of them does (`storage/store/pin.go`).

**Cost.** A delete reads, in each open pin, the series in memory that it names. It stops at the first point, and at once if the times do not meet.

**What it leaves.** Rows that a client or gateway has already received are not taken back. A cursor holds its read-ahead, and all the rows of a statement that sorts or groups.

**Test.** `TestAPinNamesTheDeleteOfPointsInItsSnapshot`, of which two cases fail without the fix.
