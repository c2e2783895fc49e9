# The console missed some short outages

**Found by** the model that wrote [the search for outages](../console-outages.md), which listed both cases as limits.

**How it showed.** In a wide window there was no warning if a new meter made up for an outage within one step, or if all meters read 0.

**Cause.** Only the two steps with the most newcomers were fetched more finely. At 0, `sum / mean` does not tell for how long the meters held.

**Fix.** Every step that gains meters, and seems to lose none, is fetched again. That costs a few requests for each such step, six at a time.

**Still open** for meters that all read 0. Finer steps only move the limit, as a count misses what lies within one. It needs a total to give the time that its meters held, which is a new column in every format, and was not tried.

**Tests.** `TestBrowserShowsAnOutageAtEveryZoom` and `TestKnownBugAShortOutageAmongZerosDoesNotShow`.
