# A restore was refused for a namesake that had been deleted

**Found by** a model testing [the check of namesakes](restore-reinterprets-readings.md).

**How it showed.** With unique ids, one feeder of a backup with ids per feeder was restored and deleted. Another that had a meter of the same id was then refused.

**Cause.** The check went by the directory, whose entries outlive their readings.

**Fix.** It lists those meters under those feeders too. Keys that are marked as lost still count as held. That costs one more read, and only if the directory names such a feeder.
A first version listed only readings. A model testing it found that an exchange which a delete had left then bore on the restored meter, so those count too.

**Test.** `TestADeletedNamesakeHoldsUpNoRestore` failed without the fix.
