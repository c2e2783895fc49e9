# `purge` passed over a replaced node whose disk had failed

**Found by** the project, which had listed it among the known issues.

**How it showed.** The node ran on, with the deleted points on its disk, and `purge` exited 0.

**Cause.** A node with a failed disk takes no part in the cluster, so once its seats were replaced nothing named it.

**Fix.** Each node remembers the last 16 partners that lost their seats while silent, and `purge` asks those too. A node with a failed disk answers that it has one.
The list is only in memory. A stored one would have to hold every machine that ever died.

**Test.** `TestPurgeListsAReplacedNodeWhoseDiskHasFailed`.
