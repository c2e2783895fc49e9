# A backup missed readings that were refiled to the empty feeder

**Found by** a model testing backups.

**How it showed.** With ids per feeder, 100 readings were sent with no feeder and deleted under feeder 9 during a backup. It had none of them, and no mark.

**Cause.** [The closing read](backup-misses-a-refiled-reading.md) passed over the empty feeder, where no copy can arrive unless ids are per feeder.

**Fix.** With those ids it treats that feeder as any other, in both directions. That takes no further call unless readings were deleted there.

**Test.** `TestABackupBesideRefilingsToTheEmptyFeederHasEachReading`, seen to fail without it.
