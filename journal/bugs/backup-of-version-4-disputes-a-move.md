# A backup of version 4 restored a moving reading with two values

**Found by** a model testing a rolling upgrade.

**How it showed.** A reading got its feeder and a new value during a backup. After the restore, its queries and all further backups failed until it was written again.

**Cause.** The empty feeder is copied first, so the backup had both values. Before version 5, a restore cannot tell that from a [hidden correction](version-4-hides-a-correction.md).

**Fix.** Before such a backup is finished, the command looks for its readings that have since left the empty feeder, and that it has with another value under a named one.
It gives them the cluster's present value there, and drops the copy. If they have left that feeder too, it keeps only the copy. A pair that the cluster still has stays.

**Rejected.** Only dropping the copy. If that was a hidden correction, which was written again after its feeder had been copied, the backup would keep the oldest value.

**Cost.** Until `upgrade finish`, the command reads again the files of the empty feeder that have changed during a backup, and looks their readings up. Backups that a8378ce3's command makes still have such pairs.

**Tests.** `TestABackupOfVersion4DisputesNoMovingCorrection` failed without the fix. `TestAReadingThatGetsAFeederAndAValueDuringABackupHasOneValue` has each case.

`rollcheck.py`, seed 909, then gave no wrong answer in 2,127, and the four backups by this program were clean. It still **failed** for two pairs in the one that a8378ce3's command made.
No restore can mend those, as a hidden correction leaves the same two points.
