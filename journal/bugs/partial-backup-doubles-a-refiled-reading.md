# A partial backup doubled a refiled reading

**Found by** a model testing [the fix for whole backups](backup-misses-a-refiled-reading.md).

**How it showed.** Four readings were refiled during `backup --partial`, which had them under both feeders. Its marks speak only of missing points, and `loss resent` lifts them.

**Cause.** If the closing read of a meter met a mark of loss, it only added points. One that it lacked might have been lost, and not deleted.

**Fix.** It now also drops a point if a delete has selected it, and the read has the same value under another feeder. So no value leaves the backup.
A reading whose value was corrected as it was refiled still stays under both.

**What it costs.** No further call.

**Test.** `TestAPartialReadMovesAReadingThatItFindsOnAnotherFeeder`, seen to fail without it. The case was not run again on processes.
