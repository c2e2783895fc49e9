# A backup missed a refiled reading

**Found by** a model reading the code, and shown on processes by a model testing backups.

**How it showed.** Readings were sent under the right feeder and deleted under the wrong one during a backup. It finished with no mark, and had 70 of 1,000 on neither feeder, and others on both.

**Cause.** Its parts are read at different moments, and only the empty feeder's were put in order.

**Fix.** The command notes each range's index first, as a query of several feeders does. At the end it asks what was deleted and written since. Each meter that has both, at the same times under two feeders,
is read by meter, and that answer replaces its points of those times in the backup. A partial read [removes less](partial-backup-doubles-a-refiled-reading.md). The format is unchanged.

**Afterwards,** a model testing the fix found that it left out exchanges, which deletes had just begun to hand on. A restored increase was 27 for 24. They are now read again too, also on the empty feeder.

That model also found that it passed over clusters with ids per feeder, where a misfiled meter is mended in the same way. They are now treated alike.
One id may be on every feeder there, so a meter with over a million points to read is read a part of its times at once.

**Not taken.** Copying the parts again, or failing, would never end beside steady refilings.

**Cost.** Two calls for each range. After a delete of several meters, the command lists the directory. It stores each piece with a refiled meter again. With ids per feeder it reads the meter's namesakes too. None of that was measured.

**Tests.** `TestABackupBesideRefilingsHasEachReading` and its twin `WithIDsPerFeeder`, which failed without the fix, and `TestARefiledMeterIsBackedUpAsItsOwnReadHasIt`.
