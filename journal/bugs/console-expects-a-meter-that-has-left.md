# The console expects a meter that has left

**Found by** a model testing [an earlier fix](console-takes-a-switch-for-an-outage.md).

**How it showed.** Ids are unique. A meter is switched away and back, later moves for good, and dies on its new feeder. Each later switch of another meter then shows as "At times 19 of 20 meters were reporting".

**Cause.** The second count in `fetchOutage` follows every meter that has ever come back, and drops its lasting move.

**Fix.** Such a meter is followed only until its last reading on the feeder, and then counts as moved. Those that leave within a minute share a request.

**Test.** `TestBrowserExpectsNoMeterThatCameBackAndThenLeft`, with unique and undeclared ids, and with a real outage beside the switch.
