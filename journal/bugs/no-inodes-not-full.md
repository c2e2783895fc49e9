# A disk with no free inode never counted as full

**Found by** a model testing the operator's tools.

**How it showed.** Writes used up the log's reserves, no metric said why, and the retention could not be set.

**Cause.** Free space was counted in blocks alone.

**Fix.** No greater share of a disk counts as free than of its inodes.

**Test.** `TestADiskIsNoFreerThanItsInodes`.
