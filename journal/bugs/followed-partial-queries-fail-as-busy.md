# A followed query with `Partial` failed as busy while its range was down

**Found by** a model testing the fix for [slow checks](slow-checks-keep-an-overload-going.md), which caused it.

**How it showed.** With three seats killed and a keeper still up, 44 of 120 such queries failed at a `Patience` of 500 ms, and 12 of 64 at 1 s. None did in 0.6.0.

**Cause.** A live keeper answers probes, and takes longer than that to report the fault. A set `Patience` has no grace, so the query's time was up before its copy was rested.

**Fix.** A partial query whose time is up ends with the copy's keys as gaps, as it would have the plain way. Sending it that way instead would let slowness add work again.

**Cost.** The gap is the whole feeder, or all of a district's, even if only one of their ranges is down.

**Test.** `TestAPartialQueryWhoseCopyIsNotCheckedInTimeEndsWithGaps`, which fails without the fix.

**Not explained.** On an overloaded machine, three queries with a `Patience` of 300 ms failed as busy while only two keepers were paused. In the simulator, the same patience and pauses failed none in eight seeds.
