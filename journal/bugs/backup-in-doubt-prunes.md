# A backup that lacked lost attributes removed the one that had them

**Found by** a model testing the operator's tools, and a model reviewing the design.

**How it showed.** Between `loss resent` and `declare confirm`, `backup --keep 1` exited with 0, and removed the only backup with the attributes and exchanges.

**Cause.** A backup was partial only if it met marks. An accepted loss swaps the marks on exchanges, attributes and settings for a doubt in the declarations, and a restore marks none of those keys.

**Fix.** One function says what a backup may lack, from its manifest: marks, that doubt, or a lost retention. The backup, `list`, `verify`, `prune` and a restore all go by it, also for backups of 0.6.0.
A backup begins again if a doubt comes while it runs. It marks its exchanges and attributes if a restore has yet to bring some just before or after it copies them.

Failing the backup, as marks do without `--partial`, was the other choice. It would leave new readings with no backup for as long as nobody confirms. Lost buckets count only until the confirmation, since a cluster that takes no HTTP writes never sets them.

**Cost.** Four small reads for each backup. Restoring such a backup now takes `--partial`.

**Test.** `TestABackupOfWhatIsInDoubtRemovesNoOlderOne`. Two older tests had such a backup exit with 0, and now expect 3.
