# A meter's rows came again while ids per feeder were spread

**Found by** a model testing clients. It came with [an earlier fix](query-goes-by-its-first-frames-ids.md), and was in no release.

**How it showed.** Summaries and last readings by meter had rows two or three times, and out of order.

**Cause.** A range that had yet to hear of the rule told of an old move. The meter was begun again, though its feeders' rows had been given one after another.

**Fix.** Once rows have been given under ids per feeder, no move is heeded. Under any other rule such a read fails. Last readings that were held when the rule changed are now given too.

**What it costs.** Nothing.

**Tests.** `TestAMetersRowsComeOnceWhileIDsPerFeederAreSpread`.
It failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
