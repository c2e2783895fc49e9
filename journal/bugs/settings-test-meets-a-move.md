# A test killed three seats of a range where it meant two

**Found by** repeating `TestARangeThatLostNothingBringsBackARetentionThatIsOff` on busy cores. In one of about 90 runs it could not turn the retention off, since a range had no majority.

**Cause.** It kills the first range's witnesses, but had waited only for the ranges of points to settle. The first was moving a seat, and had three.

**Fix.** It waits for that range too, and sets the first retention before it lists the seats, so that less time is left for a move. Its faults and checks are as they were.
