# Turns with no feeder depended on the window

**Found by** a model testing [an earlier fix](wandering-meter-depends-on-the-window.md). a8378ce3 does the same.

**How it showed.** A meter's readings came with and without a feeder, unevenly. One hour's total was an estimated 3.3 in a window of 2 to 6 hours, and a measured 5 in a long one. Some short windows lacked a row.

**Cause.** Such a hold goes by the id's gaps on all feeders. Each series fitted the margins alone, and they were judged together only if the readings with no feeder were few.

**Fix.** `sharedHold` puts the merged times to the test that a series' edges get, and asks for the earlier fix's second read if they fail. Ids that were already judged together are spared that.
`lookAround` would have asked for it for every quarter-hourly meter with such a reading.

A test of random wanderers had 8 of 36,000 answers differ in a figure before, and 14 in a mark. With this fix and [another](return-is-estimated-only-in-a-long-window.md), one of each was left.
The figure was that of a lone reading which fills a gap whose other end lies beyond the margins. It now asks for the second read too.

**Cost.** For steady meters of a minute to a day, with 1% to 50% of their readings unnamed, the named feeder is read past the margins in 2,380 of 3,360 one-hour windows, as it was before.

**What remains.** The one mark: `estimated` is 1 in a short window and 2 in a long one, with the same sum. Its cause is not known, and no fix was tried. `TestKnownBugAWanderersNumberOfEstimatesDependsOnTheWindow` shows it.

**Tests.** `TestReadingsWithAndWithoutAFeederInTurnAreTheSameInEveryWindow` and `TestAStrayReadingBeforeADarkSpellHoldsAlikeInEveryWindow` failed before.

**Since then** [a total reads enough on each side](../figures-and-windows.md) that the window no longer decides this. The tests were renamed, and assert that.
