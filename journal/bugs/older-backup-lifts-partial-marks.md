# An older backup lifted a partial restore's marks

**Found by** a model testing backups.

**How it showed.** After `restore --number 1 --overwrite`, a query gave 200 with half of the acknowledged points.

**Cause.** What a backup lacked and what a restore had yet to write were one list, which the end of any restore cleared.

**Fix.** Each restore has its own mark. Only `loss resent` lifts what a backup lacks.

**Test.** `TestAnOlderBackupLiftsNoMarkOfAPartialOne`, `TestNoRestoreLiftsAnothersMarksOrWhatABackupLacks`.
