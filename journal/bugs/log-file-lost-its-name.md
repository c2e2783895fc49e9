# Writes were acknowledged into a log file that had lost its name

**Found by.** A model reviewing the code (replaced), and the project (deleted). A model trying leads showed both on real nodes.

**How it showed.** After a log file was deleted, or replaced as rsync does, and two other disks were lost, a whole answer had 10 of 60 points.

**Cause.** Only an audit every 2 s looked at the files, and it compared names, not files. The same held for the manifest.

**Fix.** After each sync the log compares every live file with the one under its name, and releases no ticket until the audit has written it again. The manifest does so after each edit. It costs two `stat` calls for each file and sync.

**Test.** `TestNothingIsSyncedIntoAFileThatHasLostItsName`, `TestAReplacedManifestLosesNoEdit`.
