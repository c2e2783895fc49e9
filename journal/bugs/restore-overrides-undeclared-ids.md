# A restore overrode `declare ids undeclared`

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** A backup with unique ids made them unique in a cluster whose admin had declared otherwise. A write under one feeder then replaced a reading under another.

**Cause.** The restore went by the ids in force, which are the same if nobody has spoken.

**Fix.** It gives the backup's ids only if none have ever been stated, as it does with the retention.

**Cost.** Withdrawing the ids no longer makes way for a backup's. Declare those instead.

**Test.** `TestARestoreLeavesIDsThatAnAdminHasLeftUndeclared` failed without the fix.
