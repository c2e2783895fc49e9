# A backup outlasted its ids

**Found by** a model testing backups.

**How it showed.** During a backup, the ids were declared per feeder, and namesakes began to report. Its restore dropped readings with no feeder as their copies, with no mark.

**Cause.** The backup recorded the ids at its start, and held points that were written by later ones.

**Fix.** It reads the declarations again before it finishes, and begins again if the ids have differed at any time since. Recording the later ids would make readings of the copies in its earlier parts.

**Cost.** That backup takes a second number and a second pass, which stores nothing twice.

**Test.** `TestABackupBesideAChangeOfIDsHasTheLaterOnes`, which failed without the fix.
