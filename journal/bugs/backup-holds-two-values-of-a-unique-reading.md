# A backup held two values of a unique reading

**Found by** a model testing writes.

**How it showed.** With unique ids, readings were corrected under another feeder during a backup. The restored cluster gave 27 to 54 of 300 with both values.

**Cause.** The backup read one feeder before a correction, and the other after it.

**Fix.** Before it finishes, the command asks what has changed since each part's cursor, for the meters that have been on several feeders. It compares the backup's copies at those times.
Where they differ and the cluster has one value, it stores their pieces again with that. Clashes from before the declaration stay. The format is unchanged.

**Not taken.** Copying the parts again never ends beside steady corrections. A restore cannot tell these clashes from earlier ones, so older backups keep both values.

**Cost.** With unique ids, a backup lists the directory, and the command reads the changed pieces that may have a moved meter. Under live writes those are the latest ones. That was not measured.

**Tests.** `TestAReadingThatIsCorrectedDuringABackupGetsOneValue` and `TestABackupBesideCorrectionsGivesAUniqueReadingOneValue`.

**Afterwards,** a model testing the fix found that one such clash could fail the whole backup, as the read of its meter named it as a gap. That read now asks for both values. `TestAQueryForBothValuesHasNoGap`.
