# A sampled backup was stuck on a rotten file

**Found by** a model reading the code.

**How it showed.** In the simulator, with unique ids, a meter had moved to another feeder and kept reporting. One file of its old feeder had a changed byte. A backup with `--read-back-one-in` failed, and said to run it again.

**Cause.** After copying, a backup compares readings that have changed meanwhile with the files of the meter's other feeders. That reads files out of turn, and cannot mend them.
Only the copying mends, and it passed over the file. Turns pass with finished backups, so every repeat beside such writes would have failed in the same way.

**Fix.** A sampled backup that meets damage begins again, and reads back all. That also covers the steps for refiled and untangled readings.
It is slow with a long history. To mend only that file, a task would have to name it.

**Test.** `TestASampledBackupMendsAFileThatItMeetsOutOfTurn`, which fails without the fix.
