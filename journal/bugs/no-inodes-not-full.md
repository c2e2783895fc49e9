# A disk with no free inode never counted as full

**Found by** a model testing the operator's tools.

**How it showed.** Writes used up the log's reserves, no metric said why, and the retention could not be set.

**Cause.** Free space was counted in blocks alone.

**Fix.** No greater share of a disk counts as free than of its inodes.
The first fix overflowed where the count of free inodes is -1, as on CephFS, and every node was full. A model testing the fix found that.

**Test.** `TestADiskIsNoFreerThanItsInodes`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
