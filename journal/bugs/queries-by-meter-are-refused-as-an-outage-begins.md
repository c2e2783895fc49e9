# Queries by meter were refused as an outage began

**Found by** a model running the whole utility on 16 servers.

**How it showed.** In the burst's first second, a quarter to four fifths of the stricken meters' queries failed at once as busy, on drivers with cores to spare. Their feeders' copies were a second or two away.

**Cause.** They stood in line behind the scouts, and that line was judged by its pace. But it hardly moves until the copies come, and then clears at once. A query also learned of its copy only at the head of the line,
behind others whose meters no copy would have. And fills of an hour, which bring no meter, kept the scouts' rule in force.

**Fix.** The line takes 512 for each core whatever its pace. A new copy wakes the queries for its meters, and the rest go the plain way once the first copies are there. Only first copies count.

**Tests.** `TestQueriesBehindTheScoutsAreServedAsSoonAsTheirCopyComes`, which fails without the fix, `TestOnlyFirstCopiesHoldBackTheQueriesOfUnknownMeters` and `TestASlowLineTakesAsManyAsItIsGivenAndThenRefuses`.

**Cost.** Where the copies do not come, a query may wait 4 s for its refusal. [The decision](../cheap-fills.md) has the figures.
