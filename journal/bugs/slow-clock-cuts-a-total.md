# One node's slow clock cut a total short

**Found by** a model testing the core under faults.

**How it showed.** A past hour of 5 kW was 1 kW at the node whose clock stood in the middle of it.

**Cause.** The present, which ends the newest bucket, was the gateway's own clock.

**Fix.** It is the median of five nodes' clocks, asked at most every 10 s, which can delay one total by 1 s if most are silent. Letting later readings move the present would have let one meter's fast clock do so.

**Test.** `TestTotalTakesThePresentFromMostNodes`.

**The same elsewhere.** `latest` with no `to` ended at the gateway's own clock, and now takes the same median. `TestLatestTakesThePresentFromMostNodes`.
