# A replay costs a page for each point

**Found by** a model that ran the benchmark again on a full store of 16 servers, before the relay was released.

**How it showed.** The same readings were sent again, 3 to 8 minutes later, at 4 million a second. In five runs, 27 to 79% of the batches failed, with the servers 55 to 65% busy. The path by tickets took such a replay with no failure.

**Cause.** A leader compares each add with its store. A reading that is no later than its series' newest, and no longer in the head, cost a seek and a page in each file of its time: 11 µs on busy cores.

**Fix.** Once look-ups of a stretch of time have cost as much as one pass over it, the pass puts its points in a hash table (`store/lookups.go`). [Adds at the leader](../adds-at-the-leader.md) has the figures.

**Test.** `TestAReplayIsComparedByTablesUntilThoseAreOutOfDate`. With no tables, all its 1,200 pieces are looked for in the files.
