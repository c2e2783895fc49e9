# Four stalled readers ended `/metrics`

**Found by** a model testing the limits.

**How it showed.** Four connections that asked for the page and did not read left it at 503 for good.

**Cause.** Each handler set its own write deadline, and that one set none.

**Fix.** Every write of every route has a deadline, unless its handler sets one.

**Test.** `TestStalledScrapersGiveTheMetricsPageBack`.
