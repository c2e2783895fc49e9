# A replay costs a page for each point

**Found by** a model that ran the benchmark again on a full store of 16 servers, before the relay was released.

**How it showed.** The same readings were sent again, 3 to 8 minutes later, at 4 million a second. In five runs, 27 to 79% of the batches failed, with the servers 55 to 65% busy. The path by tickets took such a replay with no failure.

**Cause.** A leader compares each add with its store. A reading that is no later than its series' newest, and no longer in the head, cost a seek and a page in each file of its time: 11 µs on busy cores.

**Fix.** Once look-ups of a stretch of time have cost as much as one pass over it, the pass puts its points in a hash table (`store/lookups.go`). [Adds at the leader](../adds-at-the-leader.md) has the figures.

**What is left.** On the same servers, with two of them just restarted, 1,176 of about 23,000 batches then failed their one try, against 6,300 to 18,000 before. That was one run, with no profile, so the cause is not known.

**Test.** `TestAReplayIsComparedByTablesUntilThoseAreOutOfDate`. With no tables, all its 1,200 pieces are looked for in the files.
