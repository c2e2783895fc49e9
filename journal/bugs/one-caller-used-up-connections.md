# One caller could use up all connections

**Found by** a review of the documented limits.

**How it showed.** With every connection busy for one address, all others got 503.

**Cause.** Only idle connections made room.

**Fix.** At the limit the largest holder's oldest connection is broken, if it has over twice as many as the newcomer's address. Peers' are spared. There is no limit for an address, since a proxy's callers share one.

**Test.** `TestTheLargestHolderOfConnectionsGivesWayAtTheLimit`.
