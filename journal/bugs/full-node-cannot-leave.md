# A node whose disk stays full cannot leave

**Found by** a model testing the operator's tools.

**How it showed.** In the simulator, a keeper's disk takes no byte, whatever is removed. It is asked to leave, and all its seats move. Two minutes later it still may not be switched off. Once it has room, it leaves.

**Cause.** A leave waits until no range asks whether the node is clean of its points (`AskedIfCleanAt` in `internal/node/leave.go`), or `purge` would list it for good. The node is clean only once its log has been expunged, which takes room.

**Fix.** A node that nobody has needed for 30 s, and whose disk has been full or stalled throughout, stops waiting. It never says that it is clean, so `purge` lists it until `node scrap`.

**Cost.** Such a disk keeps points in its log, and only `purge` says so.

**Test.** `TestANodeWhoseDiskStaysFullLeavesAndStaysListed`, whose story failed before the fix. In one run on processes, with injected errors and live writes, the node left and `purge` named it. No test has the stalled disk.
