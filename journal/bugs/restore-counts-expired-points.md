# A restore counted points that it had left out

**Found by** a model testing backups.

**How it showed.** It printed 57,000 points, with 5,970 stored.

**Cause.** It printed the backup's count.

**Fix.** At the end it asks the ranges for their horizon, and counts from there. That reads the bands at the horizon again, or with `--feeder` all later ones.

**Test.** `TestARestoreCountsWhatIsStored`.
