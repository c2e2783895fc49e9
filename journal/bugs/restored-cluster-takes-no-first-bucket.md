# An upgraded cluster, once restored, takes no first bucket

**Found by** a model testing the operator's tools.

**How it showed.** A cluster of commit 5a2adf5 had had no write with a name. It accepted the first, and its restored copy gave 503.

**Cause.** Such a cluster accepts writes with no name, every org, and one name to come. A backup can give only a list, which takes no further name, or nothing.

**Fix.** To give nothing would have the copy refuse collectors that work today: those with no name, or with a second org. So the backup keeps the list's `first`, and the restored cluster takes that name by a setting of its own, as it does the first org.

**Test.** `TestAnUpgradedClusterThatIsRestoredTakesAFirstBucket`.
