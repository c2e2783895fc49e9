# A test raced the restore that it meant to kill

**Found by.** CI, on a busy machine.

**How it showed.** `TestUnfinishedRestoreGivesNoWholeAnswer` failed with "restore had ended before it was killed".

**Cause.** The test waited for the first points. A task waits out its rate and then writes its piece at once, so two parts of one size left about a tenth of a second between the first point and the end.

**Fix.** The command is stopped by a signal when the first part begins to load, and killed once points are in. The workload and every assertion stay.
`TestKilledBackupResumesAndKilledRestoreIsRepeated` had the same race.

**Test.** Those two.
