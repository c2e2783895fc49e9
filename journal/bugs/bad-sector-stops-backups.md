# One unreadable file stopped every later backup

**Found by** a model testing backups.

**How it showed.** A file of the last backup gave an input/output error. Each later backup ended unfinished, until the file was deleted by hand.

**Cause.** Only a missing file, a long one or a wrong checksum counted as damage, which is stored afresh.

**Fix.** So does the error of a bad sector, or of the file system's own checksum.

**Test.** `TestAFileOnABadSectorIsDamaged`, with `TestABackupReusesNoDamagedObject`.
