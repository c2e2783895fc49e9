# A backup with a long list of buckets could not be restored

**Found by** a model testing the operator's tools.

**How it showed.** With 37 buckets and an org that a collector had given, every restore failed at its end, and its keys stayed marked.

**Cause.** The list and the first org are two settings of at most 512 bytes. A backup joins them, and the restore gave them as one.

**Fix.** Where they do not fit in one, the restore gives them as the two that they were. `loss resent` shuts out both.

**Test.** `TestALongListOfBucketsIsRestoredWithItsFirstOrg`.
