# A disk from before an accepted loss kept its own entries

**Found by** a model reviewing the code, and a model testing replication and recovery.

**How it showed.** With one old disk, or a forgotten keeper that came back, a query got 65 of 101 points, unmarked, and writes were acknowledged on two disks.

**Cause.** Recovery fetched only from the seat's commit index, which lay past the point where the log had been taken back. The new history could even use the same terms.

**Fix.** A seat whose lineage has left the range's before an accepted loss starts again as an empty disk, and until then its messages are dropped. A survivor that only lags keeps its log.
The fork takes a term above all earlier ones, so that uncommitted entries cannot match either, and a survey takes no commit index from before it. Such terms cost four more bytes in each record and message.

**Test.** `TestADiskFromBeforeALossBringsBackNothing`, `TestAForgottenKeeperReturnsAfterALoss`.
