# A listing lacked meters that got their feeder

**Found by** a model checking recorded calls.

**How it showed.** With a slow reader, a listing of 40,000 meters lacked 14 to 137, and ended well.

**Cause.** It read named feeders beside the empty one. A listing by meter heeded no move.

**Fix.** A listing finishes the empty feeder first. One by meter holds a meter's names until it has them all, and begins that meter again after a move. So do the searches before a total of some meters.

**What it costs.** A listing waits for the empty feeder before it asks the others.

**Tests.** `TestEveryPlanHasItsReadingsOnceWithAMoveBeforeAnyScan` and `TestAListingHasAMeterThatGetsItsFeederMeanwhile`.
