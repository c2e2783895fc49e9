# An upgraded cluster, once restored, takes no first bucket

**Found by** a model testing the operator's tools.

**How it showed.** A cluster of commit 5a2adf5 had had no write with a name. It accepted the first, and its restored copy gave 503.

**Cause.** Such a cluster accepts writes with no name, every org, and one name to come. A backup can give only a list, which takes no further name, or nothing.

**Not fixed.** To give nothing would have the copy refuse collectors that work today: those with no name, or with a second org. A list that still takes a name would need a new kind of change to the setting, which was not tried.

**Test.** `TestAnUpgradedClusterThatIsRestoredTakesAFirstBucket` is expected to fail.
