# The console missed some short outages

**Found by** the model that wrote [the search for outages](../console-outages.md), which listed both cases as limits.

**How it showed.** In a wide window there was no warning if a new meter made up for an outage within one step, or if all meters read 0.

**Cause.** Only the two steps with the most newcomers were fetched more finely. At 0, `sum / mean` does not tell for how long the meters held.

**Fix.** Every step that gains meters, and seems to lose none, is fetched again. That costs a few requests for each such step, six at a time.

For meters that all read 0, finer steps only moved the limit. A total's rows in JSON now have `held` wherever `sum / mean` does not give it, and the console's extra request for such times is gone. Other rows and formats are unchanged.

**Tests.** `TestBrowserShowsAnOutageAtEveryZoom`, and `TestBrowserShowsAShortOutageAmongZeros`, whose wide window showed nothing before. Both run in Chromium.
