# After an accepted loss, nodes took each other for copies

**Found by** a model testing replication and recovery.

**How it showed.** The survivors had been down while a keeper was rebooted. After the loss all six nodes logged `another copy`, and three refused every write.

**Cause.** An accepted loss admitted only the branch just before it, and a bystander had heard of a later one.

**Fix.** It now writes off every line that left its own earlier, unless that one has accepted a loss too. Listing only the branches that the survivors had heard of was rejected: it turns away a returning machine that knows one more.
The cost: lineage alone no longer tells a cluster from a copy of it, if just one of the two has accepted a loss since they parted.

**Test.** `TestALossIsAcceptedThoughTheSurvivorsMissedABranch`, `TestAnAcceptedLossMayTakeTheLogBack`.
