# A node whose disk stays full cannot leave

**Found by** a model testing the operator's tools.

**How it shows.** In the simulator, a keeper's disk takes no byte, whatever is removed. It is asked to leave, and all its seats move. Two minutes later it still may not be switched off. Once it has room, it leaves.

**Likely cause,** from reading the code. A leave waits until no range asks whether the node is clean of its points (`AskedIfCleanAt` in `internal/node/leave.go`), or `purge` would list it for good. The node is clean only once its log has been expunged, which takes room.

**Open.** No fix was tried.

**Test.** `TestKnownBugANodeWhoseDiskStaysFullCannotLeave` is expected to fail.
