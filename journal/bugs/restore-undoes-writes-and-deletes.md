# A restore undid what was acknowledged while it ran

**Found by** a model testing backups.

**How it showed.** With no fault, 40 corrections got 204 and ended with the backup's values. A deleted feeder came back.

**Cause.** The cluster was checked for points once, and marks stopped only reads.

**Fix.** A range refuses other writes and deletes of [what a restore holds](../backup.md#a-restore-has-its-keys-to-itself), and of what the retention that it is to set would remove. The check for points is made again under that hold. The cost is a 503 for late readings and corrections there, for as long as the restore lasts.

**Test.** `TestOnlyTheRestoreChangesWhatItHolds`, `TestARestoreRefusesWhatItWouldUndoAndLetsTheRestGoOn`.
