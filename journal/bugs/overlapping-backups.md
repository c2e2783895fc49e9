# Overlapping backups could leave a false entry, or hide a true one

**Found by** a model reading the code.

**How it showed.** A run whose manifest was slow to arrive was listed as finished after a later run had pruned its files. Of two runs with one number, an unfinished one hid the other from `--number`.

**Cause.** A run looked for later ones only before it stored its manifest. The choice took the first entry with the number.

**Fix.** It looks again afterwards, and takes the manifest back [unless it is listed](prune-races-a-backup.md). The choice prefers a finished entry. A command that is killed between those two steps leaves its manifest. So each backup records those that were finished when it began, and the newest one's list decides which count.

**Test.** `TestABackupThatIsOvertakenIsNotListedAsFinished`, `TestABackupThatIsKilledBesideAPruningIsNotListed`, `TestANumberThatTwoAttemptsTookChoosesTheFinishedOne`.
