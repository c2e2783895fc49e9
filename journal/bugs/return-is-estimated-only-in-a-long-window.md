# A return on another feeder was estimated only in a long window

**Found by** a model testing [an earlier fix](wandering-meter-depends-on-the-window.md). a8378ce3 does the same.

**How it showed.** A meter that reports every 6 or 24 hours was dark for three or four days, came back on another feeder, and later returned to the first.
The buckets after the dark spell had `estimated` 0 in a short window, and 1 in a long one. The sums agreed.

**Cause.** The old feeder showed no interval and went on later, so the change was a turn, which marked the holds of both readings. The first lay before all that a short window reads.

**Fix.** Such a mark ends 2½ days after the first reading. That reading cannot hold for longer, so from then on one meter and two give the same load, and nothing is guessed. This narrows the rule in the manual.
A second read could not have done it: with only one feeder in the margins, keepers add the series up and the client never sees its readings.

**Tests.** `TestAReturnOnAnotherFeederHasTheSameMarksInEveryWindow` and `TestATurnFromAFeederWithNoIntervalIsMarkedWhileItsReadingMayHold` failed before.
