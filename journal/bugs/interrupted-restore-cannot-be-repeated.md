# An interrupted restore could not always be run again

**Found by** a model testing backups.

**How it showed.** Once the place had a newer backup, the same command was refused, and its advice mixed the two backups.

**Cause.** The default was the newest backup, and one setting had room for one restore.

**Fix.** A run first asks the ranges for their marks, and goes on with the backup that they name. If that has been pruned, it can only be given up, and the error says so.

**Test.** `TestAnInterruptedRestoreGoesOnWithItsOwnBackup`, `TestARestoreWhoseBackupWasPrunedIsMixedWithNoOther`, `TestARestoreThatHasWrittenEverythingWritesNothingAgain`.
