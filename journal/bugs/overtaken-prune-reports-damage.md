# A pruning that was overtaken reported damage

**Found by** a model testing backups.

**How it showed.** Beside a backup with `--keep`, `prune` could say that the backup "cannot be reached" or "is damaged". A backup beside a pruning could end with "rename ... no such file". No backup was harmed.

**Cause.** The pruning that follows a later backup had removed the files that the first was reading, or the draft of a manifest that it was writing.

**Fix.** After such an error the place is listed again. If it has a later backup, the error says that this takes over.

**Tests.** `TestAPruningThatIsOvertakenSaysSo`, `TestABackupWhoseDraftIsPrunedSaysThatItWasOvertaken`.
