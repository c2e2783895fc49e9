# Every node called the cluster healthy while one still recovered

**Found by** running the tests on two cores. `TestEveryPairOfNodesKilledUnderLoad` killed its next pair 0.7 s after restarting the last, and a third seat was still recovering.

**Cause.** A status is put together from what each range last said. In the simulator, 5 of 400 runs of ten such restarts had it healthy too soon. In the three that we traced, the range's leader had been
killed about a second before, and the other nodes already answered again. We infer that the tree still held that leader's last word.

**What failed.** Having followers call the range under-replicated after a recovery or a silence left three of those 400.

**Fix.** For 5 s after its start, a node counts its own recovering seats in its status. Other nodes can still lag by a moment, so pace restarts by `/ready`. The test that failed is unchanged.

**Test.** `TestNoClusterIsCalledHealthyWhileARestartedNodeRecovers`. All 400 runs now pass.
