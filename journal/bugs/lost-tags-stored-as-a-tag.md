# The word for lost tags was stored as a tag

**Found by** a model testing the fixes to restores, on real processes. Both faults came with [an earlier fix](lost-ignored-tags.md), and were never released.

**How it showed.** After an accepted loss, a restore did not bring the backup's ignored tags, so after the confirmation live readings went to another channel.
And after going back to 0.6.0, `(lost)` stayed in the list for good. That release then made backups that it called sound, and could not restore.

**Cause.** The doubt was stored as a new list with `(lost)` in it. A restore took that for an admin's list, and 0.6.0 for a tag that is not valid.

**Fix.** No stored list has the word. The loss's entry carries it in `backup`, a field that 0.6.0 passes over. A restore brings its list if the history has none, and the doubt stays, since the lost list may be later.
A backup does not say which range was lost, so the full restore of any that is in doubt puts the tags in doubt. That also covers such backups of 0.6.0.

A field of its own would be plainer, but may be stored only from version 7 on, and losses come at version 6 too.

The same tester saw that a lost retention left every backup partial while `status` said nothing. It now warns. A restore still leaves that retention alone, as the backup's may be shorter than the one that was lost.

**Cost.** After such a restore, lines with further tags wait for one command, even if only attributes were lost.

**Tests.** `TestARestoreAfterALossBringsTheIgnoredTags`, `TestTheDoubtOfIgnoredTagsIsStoredInNoListAndOutlastsABackup`.
