# `purge` passed over a replaced node whose disk had failed

**Found by** the project, which had listed it among the known issues.

**How it showed.** The node ran on, with the deleted points on its disk, and `purge` exited 0.

**Cause.** A node with a failed disk takes no part in the cluster, so once its seats were replaced nothing named it.

**Fix.** Each node remembers the last 16 partners that lost their seats while silent, and `purge` asks those too. A node with a failed disk answers that it has one.

**Again.** The list was only in memory, so `purge` passed once the partners had restarted. With the list stored it still did: the restarts had begun a new branch, which the failed node never heard of, so the client would not call it.

**Second fix.** The list has the last 32, and is kept with the hints. A partner enters it when it falls silent, so a restart before its replacement loses nothing. A node that is behind in that way is listed.
Hints are saved every 10 s and at a clean stop. So a node was still forgotten if it failed and was replaced, and all its partners crashed, within that time. On six processes all of that took 4 s.

**Third fix.** The list has left the hints for each range's replicated state: the entry that takes a seat away also notes its node. So it is as durable as the replacement itself, and new seats have it too.
A node is forgotten only once 16 others have left every range that it was in. `purge` now also calls the addresses of nodes that left in good order.

A model testing that fix found that `purge` then passed at random over a node that had moved. Its ranges had different addresses for it, and only one was called. Now each is.

**Test.** `TestPurgeAsksAReplacedNodeAtEachOfItsAddresses`, `TestPurgeListsAReplacedNodeWhoseDiskHasFailed`, which now restarts the partners, and `TestPurgeListsAFailedNodeThoughItsPartnersCrashAtOnce`.
