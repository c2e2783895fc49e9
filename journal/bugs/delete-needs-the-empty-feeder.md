# Deletes by feeder and retention wait for the empty feeder's range

**Found by** a model reading [the fix](reading-stored-twice.md) for readings that were sent with no feeder and then with one.

**How it shows.** While that range is down, a delete that names a feeder is refused and nothing expires, even in a cluster with no such reading. A delete by meter alone goes on, if the directory shows that the meter was never there.

**Cause.** A copy [must go before its replacement](delete-uncovers-replaced-copy.md), and only that range can say that it has none.

**Not fixed.** A delete could list its feeders' meters and ask the directory instead. That only moves the need to other ranges, unless both ways are kept, and retention would have to do it at every step. A refusal that names the range is safe.

**Test.** `TestADeleteByFeederGoesOnWhileAnUnusedEmptyFeederIsDown`, which is expected to fail.
