# A slow node failed every scattered batch

**Found by** the runs [on 120 servers](../relay-on-120-servers.md#the-second-build-fc2efacc) and [on 485](../the-largest-fleet.md).

**How it showed.** Most batches timed out at one of a few spans, and were sent again whole, while most servers were a third idle.

**Cause.** A courier or gatherer that was full, or often held up by its host, was never passed over. A write that timed out in a few spans widened its client's window.

**Fix.** Such a node says so, and its work goes to others while those have room. [The entry](../slow-gatherers.md) has the options, the runs and what is open.

**Tests.** `TestAGathererThatIsShortOfTimeIsPassedOver`, `TestACourierThatIsShortOfTimeIsPassedOver` and `TestNoNodeIsPassedOverWhileAllAreShortOfTime`, each with a planted bug; `TestABacklogIsLetInOnlyAsItIsSaved`; and in the model, `TestABacklogIsTakenInBesideWeakAndStallingHosts`.
