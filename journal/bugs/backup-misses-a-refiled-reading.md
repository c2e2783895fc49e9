# A backup missed a refiled reading

**Found by** a model reading the code, and shown on processes by a model testing backups.

**How it showed.** Readings were sent under the right feeder and deleted under the wrong one during a backup. It finished with no mark, and had 70 of 1,000 on neither feeder, and others on both.

**Cause.** Its parts are read at different moments, and only the empty feeder's were put in order.

**Fix.** The command notes each range's index first, as a query of several feeders does. At the end it asks what was deleted and written since. Each meter that has both, at the same times under two feeders,
is read by meter, and that answer replaces its points of those times in the backup. A partial read only adds. The format is unchanged.

**Afterwards,** a model testing the fix found that it left out exchanges, which deletes had just begun to hand on. A restored increase was 27 for 24. They are now read again too, also on the empty feeder.

**Not taken.** Copying the parts again, or failing, would never end beside steady refilings.

**Cost.** Two calls for each range. After a delete of several meters, the command lists the directory. It stores each piece with a refiled meter again. None of that was measured.

**Tests.** `TestABackupBesideRefilingsHasEachReading`, which failed without the fix, and `TestARefiledMeterIsBackedUpAsItsOwnReadHasIt`.
