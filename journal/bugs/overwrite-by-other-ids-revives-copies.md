# After a change of the ids, `restore --overwrite` revived replaced copies

**Found by** a model testing the operator's tools.

**How it showed.** Readings were backed up with no feeder, and then got one. After `declare ids per-feeder`, an overwrite doubled their total. The other way round, it overwrote another meter's readings.

**Cause.** [The check of the ids](restore-reinterprets-readings.md) looked for a reading's named copy only in the backup.

**Fix.** It looks in the cluster too, unless the restore has begun to write. It refuses, and names the declaration to make.

**Cost.** Where just one of the two has ids per feeder, each reading with no feeder is looked up. True namesakes with readings at the same times are refused too.

**Test.** `TestAnOverwriteByOtherIDsNeitherRevivesNorJoinsReadings` failed without the fix.
