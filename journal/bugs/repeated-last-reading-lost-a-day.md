# A moved register whose old feeder repeated its last value had a sure day of 0

**Found by** a model testing increases on daily meters.

**How it showed.** The old feeder sent its last value once more, beside the new one's first reading. For 92 of 2,000 houses, a total had the day of the move as a sure 0.

**Cause.** Feeders over a day's use apart were surely two meters, and a day's use was the most seen on other days. After a day with more, neither meter had the step between them.

**Fix.** If a stay begins while another feeder only repeats its last value and then stops, that step is in doubt, however far apart the values are.

**Test.** `TestARepeatedLastReadingLosesNoSureDay`.

**What remains.** Such a day is marked, but its `sum` still lacks the step.
A second meter that begins while the first is idle to the end of the readings in reach is in doubt too: 6 more of 149 generated pairs with a later second meter.
