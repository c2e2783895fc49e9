# `restore --overwrite` left a wrong correction that named a feeder

**Found by** a model testing recent fixes.

**How it showed.** Readings with no feeder were backed up, and then sent again as 999 with feeder 7. The restore succeeded, and queries still gave 999.

**Cause.** It wrote only the backup's own keys, and a reading that names a feeder hides its copy on the empty one.

**Fix.** After loading, the command looks up the backup's readings with no feeder, and writes the backup's value to a feeder that has another, as a write with no feeder would.
It leaves out those that the backup itself has on one of their feeders, since that copy was already replaced, and those that a partial backup may lack there.
Before it writes anything, it refuses if the feeder is outside `--feeder`, or if two hold the reading.

Only a hold tells a correction from before the restore from a later one, and the feeders are not known when it claims. So it holds all that were asked for, at the times of those readings.
One such reading with a time in the future therefore keeps live writes out until the restore ends.
Deleting the named reading would have needed a delete that passes a restore's marks, and would have thrown away a feeder that may be right.

**Test.** `TestOverwriteUndoesACorrectionThatNamedAFeeder`, `TestOverwriteUndoesMoreCorrectionsThanItHoldsAtOnce`, `TestOverwriteRefusesToLeaveAReadingHidden`, `TestOverwriteUndoesNoCorrectionThatCameAfterItBegan`.
