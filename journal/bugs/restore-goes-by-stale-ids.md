# A restore went by ids that had since changed

**Found by** a model testing restores.

**How it showed.** `declare ids unique` ran while a backup with ids per feeder was being restored. Both succeeded, and 30 readings with no feeder were dropped as copies.

**Cause.** The restore compared the ids once, before it had marked anything, and nothing held them.

**Fix.** A restore's marks refuse a change of the ids. Once it has made them, it shuts out any change that has looked already, and compares the ids again.

**Cost.** One entry in the declarations for each run.

**Tests.** `TestARestoreNoticesIDsThatAreDeclaredJustBeforeItsMarks`, which failed without the fix, and `TestNoChangeThatHasReadTheStateOutlastsOvertake`.
