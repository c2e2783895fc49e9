# A delete of very many meters evicted its own watches

**Found by** a model testing [an earlier fix](delete-takes-an-exchange-that-comes-meanwhile.md), which caused it. It was never released.

**How it showed.** `delete --feeder 1 --meter-file` of 100,000 meters in one range failed after 81 s, and removed nothing.

**Cause.** A watch has 256 spans, and a leader remembers 256 tickets. The function that was to join a feeder's meters into one span never joined any.

**Fix.** A delete watches and erases 4,096 spans at a time. Whether it may delete them is first checked for all.

**Not taken.** Joined spans would be voided by other meters' exchanges, and would not help if each meter had a feeder of its own.

**Cost.** Once 4,096 of its spans cannot be reached, a delete fails without trying the later ones.

**Test.** `TestADeleteOfVeryManyMetersKeepsItsWatches`, seen to fail without it.
