# A vast or partial increase took up a newcomer without its exchange

**Found by** the model that made [the earlier fix](newcomer-leaves-its-exchange-behind.md), from the code.

**How it showed.** On a mock cluster, a partial increase of two meters on one feeder gave 10 for 10.25. One meter was marked as lost, and the other's readings came to the feeder meanwhile.

**Cause.** Newcomers were not shut out if a query by meter had a gap, so that each meter's read would meet its marks of loss. Nor were they once the list of meters had four million.

**Fix.** They always are. The answer takes over the marks that the search met. The list has no bound, and takes its memory beyond four million from the query's budget. If that is refused, every figure is estimated.

**What it costs.** 10 bytes for each further meter.

**Tests.** `TestAPartialIncreaseByMeterHasNoNewcomerWithoutItsExchange` and `TestAnIncreaseOfMillionsOfMetersLeavesOutNewcomersOrIsMarked`, both seen to fail without it. The second is of the search alone. Neither case was run on processes.
