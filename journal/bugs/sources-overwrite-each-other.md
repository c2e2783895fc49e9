# Two orgs, or a write with no bucket, overwrote a reading

**Found by** a model reviewing the code, and shown by a model testing its leads.

**How it showed.** After a write with `org=grid&bucket=raw`, one of the same series and time under `org=test`, or with no name, got 204 and replaced the value.

**Cause.** The gateway dropped `org`, and let an empty name pass any list.

**Fix.** Orgs have a list like that of buckets, and in both the empty name is a name. The first org has a setting of its own, because an admin often lists the buckets before any write has come.
Only a write whose bucket is accepted offers its org. A cluster that an earlier release founded, and a list that one stored, go on taking every org and unnamed writes: nobody recorded which collectors they have, and guessing would stop some.
It costs this: every HTTP write needs the lists, so a node that starts while the first range is down refuses them all.

**Test.** `TestANewClusterTakesOneSourceUntilOthersAreListed`, `TestNamesListedBeforeAnyWriteStillTakeOneOrgAndKeepItInABackup`, and for upgrades `TestFoldersOfEveryReleaseOpenWhole` and `TestEventfulFoldersAndBackupsOfEveryReleaseOpenWhole`.
