# A loss could not be accepted if the survivors had missed a split

**Found by** a model testing replication and recovery.

**How it showed.** `forget --accept-loss` failed every time, and the keys of the right halves took no writes. A story showed the same if only an emptied node had heard of the later descriptor.

**Cause.** The tree and the clients held that a bound is for good, so the dead half hid the live range. A survey also refused any log that ended before a known descriptor.

**Fix.** A range that begins inside one of a later epoch is written off, in tables, caches and seats. A survey that has consent reseats from the best log that there is.
That rule alone would destroy a right half that has moved away and is sound. So the order lists the ranges that some seat has not seen split off, and the fork stops short of them. It cannot list one of which no voter answers.

**Test.** `TestALossIsAcceptedThoughTheSurvivorsMissedSplits`, `TestALossIsAcceptedThoughANodeKnowsALaterDescriptor`, `TestALossTakesNoKeysFromARangeThatLivesOn`.
