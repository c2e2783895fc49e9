# One node's slow clock cut a total short

**Found by** a model testing the core under faults.

**How it showed.** A past hour of 5 kW was 1 kW at the node whose clock stood in the middle of it.

**Cause.** The present, which ends the newest bucket, was the gateway's own clock.

**Fix.** It is the median of five nodes' clocks, asked at most every 10 s, which can delay one total by 1 s if most are silent. Letting later readings move the present would have let one meter's fast clock do so.

**Test.** `TestTotalTakesThePresentFromMostNodes`.

**The same elsewhere.** `latest` with no `to` ended at the gateway's own clock, and now takes the same median. `TestLatestTakesThePresentFromMostNodes`.

**What that left.** A model testing the core found `latest` stale still, since a client with no three answers fell back on its own clock:
a command with one `--addr` always, and a node whose first question met a stall for 10 s. With two slow clocks among three nodes that answered, the median also overruled an asker who was right.

- A new client now asks a node for others. Until three have told their clocks it keeps asking for its patience, and then refuses. A partial query gets one gap.
  `TestAClientWithOneAddressLearnsThePresentFromOthers`, `TestAClientThatCannotLearnThePresentDoesNotTrustItsOwnClock`.
- `latest` ends at the later of the median and the asker's clock, since only too early a bound hides a true reading. `TestSlowNodesHideNoLastReadingFromAnAskerWhoseClockIsRight`.
- A total has no safe side, so it follows most of the clocks that answer. If most are wrong, nothing can tell.
- A suspended machine's monotonic clock stands still, so its reading was carried forward too little for 10 s. That came from reading the code. A leap of its own clock now voids the reading. `TestAClientThatWasSuspendedAsksForThePresentAgain`.
