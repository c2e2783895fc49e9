# Peers that restart take an old start back

**Found by** a model testing nodes whose name was taken.

**How it showed.** A node froze, an empty machine took its name, and the other four were restarted in turn. The second then stopped and the first woke. It ended with a panic in Raft, whose leader had the second's progress.

The simulator then showed a loss, under 7 of 8 seeds, with both processes at one address. Two restarted peers were cut off, the second process and the other two saved a write, and the first woke beside the restarted two. The three elected a leader, and a query lacked the write.

**Cause.** Peers remembered only in memory that a start is over. The first ran on without recovering from what the second had done in its name.

**First fix, since removed.** The range's state kept each seat's latest Rejoin entry, and a running seat that lacked it recovered. That missed a second process that a survey had cleared, and one whose entry the two peers had not applied. It also [could stop a range](late-rejoin-stops-a-range.md).

**Fix.** The starts of a seat have ranks, which need no leader and no clock. A first Rejoin entry or survey shows a start a rank above all earlier ones. It claims that, and only a second entry or round clears it. Every message has the ranks that its sender knows, and seats store them. An outranked start is ignored, and recovers when it is told.

Three simpler rules each stop a sound seat, and are kept as planted bugs.

- If a survey always waits for its claim to be synced, one full or stalled disk keeps the range down. It waits for a second.
- If a right half inherits every rank, a seat that applies the split late brings in ranks that were claimed in the left half alone. It inherits those from before the split.
- If a start's first entry voids its farewell, a leader that dies before the second stops the range. Only other starts' entries do.

**Cost.** A second entry for each rejoin, a round and a sync for each survey, and about 20 bytes in each message for each seat that has ever recovered.

**Two cases that were left.**

- A survey skips forgotten nodes. If two were only cut off, they and the woken process were a majority that had heard nothing. The second process needs a copy of the folder, which [stamps](../stamps.md) now count as the third lost disk. `TestAWokenProcessAndTwoForgottenNodesLoseNoWrite`.
- If no other disk took a survey's claim, and a blackout followed while the claimant was frozen, its successor could get a lower rank. To refuse such a survey would keep a range with full disks from serving reads.
  So the rank counts only with the processes that granted it, until two of them say that it is synced. Without that word, any later restart of a peer would have stopped the seat. `TestAWokenProcessWhoseRankNoDiskTookLosesNoWrite`, `TestARankThatIsSyncedLateCountsWithAnyProcess`.

A peer that has not restarted ignores the first process, and tells it to start again. At first it did so only if the two had different addresses.
3a3a9f1d ended that, but the known issues went on listing it. `TestAWokenProcessWhoseAddressWasReusedIsToldToStartAgain` now covers it, and passed with no change to the product.

**Tests.** `TestAWokenProcessLosesNoWriteThatItsSuccessorSavedAfterABlackout`, `TestAWokenProcessLosesNoWriteThatItsSuccessorSavedJustAfterAPartition` and `TestAWokenProcessLosesNoWriteAfterRestartsAndASplit` fail with only the first fix, in 24 of 40, 30 of 60 and 7 of 8 runs. `TestAWokenProcessLosesNoWriteThatItsSuccessorSaved` and `TestANodeWhoseNameWasTakenRecoversThoughItsPeersHaveRestarted` fail without either fix.
