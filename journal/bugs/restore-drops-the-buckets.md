# A live write made a restore drop the backup's buckets

**Found by** a model testing restores.

**How it showed.** The backup listed `north` and `south`. A collector of `north` wrote during the restore, which then ended with no word, and `south` got 503.

**Cause.** A restore left alone any setting that had a value, also the name that a new cluster takes from its first collector.

**Fix.** It leaves alone only what an admin has set.

**Test.** `TestACollectorThatWritesFirstDoesNotCostARestoreItsBuckets`.
