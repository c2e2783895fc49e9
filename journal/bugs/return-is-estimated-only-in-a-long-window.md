# A return on another feeder is estimated only in a long window

**Found by** a model testing [an earlier fix](wandering-meter-depends-on-the-window.md). a8378ce3 does the same.

**How it shows.** A meter that reports every 6 or 24 hours is dark for three or four days, comes back on another feeder, and later returns to the first.
The buckets after the dark spell have `estimated` 0 in a short window, and 1 in a long one. The sums agree, and the mark may be the needless part.

**Cause,** from reading the code. `overlaps.judge` marks the hold after a change of feeder by the reading before it. That lies beyond the margins, and no second read is asked for.

**Open.** It was found too late for a fix to be tried. `TestKnownBugAReturnOnAnotherFeederIsEstimatedOnlyInALongWindow` pins it, and checks that windows agree on one feeder.
