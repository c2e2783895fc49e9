# Two nodes that were cut off could fail a backup

**Found by** a model testing backups, once.

**How it showed.** A backup failed beside two nodes that were cut off. That run was not repeated on real processes; a test of the crew alone showed this cause, with a timeout of 20 s.

**Cause.** A task that failed went to whichever machine woke first. The two passed it back and forth until the time was up, while the others stood idle.

**Fix.** A machine whose last task failed takes none while one whose last did not is idle.

**Test.** `TestTwoMachinesThatAreCutOffDoNotKeepATaskToThemselves`.
