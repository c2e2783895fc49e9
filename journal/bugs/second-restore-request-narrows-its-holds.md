# A restore's second request narrowed its holds

**Found by** a model testing [an earlier fix](restore-writes-exchanges-outside-its-holds.md).

**How it showed.** Over HTTP, with unique ids, a delete at an exchange's time on a feeder in another range was acknowledged while the second request verified.

**Cause.** That request keeps the first one's holds, but looked for them before it knew that they reach every feeder.

**Fix.** It looks again once it knows.

**Test.** `TestAClaimedRestoreKeepsItsHoldOnAnExchangeInAnotherRange`, which fails without the fix.
