# The console expects a meter that has left

**Found by** a model testing [an earlier fix](console-takes-a-switch-for-an-outage.md).

**How it shows.** Ids are unique. A meter is switched away and back, later moves for good, and dies on its new feeder. Each later switch of another meter then shows as "At times 19 of 20 meters were reporting".

**Cause.** The second count in `fetchOutage` follows every meter that has ever come back, and drops its lasting move.

**Open.** It was found too late for a fix to be tried. `TestKnownBugTheConsoleExpectsAMeterThatCameBackAndThenLeft` pins it.
