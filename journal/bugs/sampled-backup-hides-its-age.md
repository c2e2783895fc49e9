# A backup that read back only a share counted as checked in full

**Found by** a model listing known bugs.

**How it showed.** With `--read-back-one-in`, a backup that shared a damaged file was finished, and the alert on the age of backups was quiet, though none of the recent ones could be restored.

**Cause.** Unread damage is unseen, which no fix can change while files go unread. But the age counted from the backup's beginning, as if all had been read.

**Fix.** The age counts from when the least recently read file was read back. The manifests show that: it is the last backup that read all, or the first of a whole round of turns. The command prints that time. Such a backup still removes no older one.

**Cost.** It reads up to so many manifests as a round has. With this option the alert needs a longer limit, and no longer shows one missed run.

**Test.** `TestASampledBackupIsAsOldAsItsLeastRecentlyReadFile`, `TestASampledBackupDoesNotHideTheAgeOfItsUnreadFiles`.
