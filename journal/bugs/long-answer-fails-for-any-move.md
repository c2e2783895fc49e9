# A long answer failed if any reading got its feeder

**Partly mended.** Found by a model reading the project's own records.

**How it showed.** A total, or SQL that filters or groups, failed at its end if it had over a MiB of rows and a reading got its feeder meanwhile. A reading of today failed last year's total.

**Cause.** Keepers take the steps, so the query cannot leave out a repeat. It went by a meter's stamp of moves, which has no channel and no earliest time.

**Fix.** Filtered rows are still readings, so repeats are now left out of those. For all else, a changed stamp only has the record of changes asked what left the empty feeder, and that must meet the query's times and channels.

**Still open.** Long groups and totals fail if one of their own readings moves, since rows that have been given cannot be taken back. Two ways were judged on paper, and neither was built.
Fetching the readings themselves would slow every long answer of a site with one stray meter. Reading again only the frames with a moved reading needs a sign of that on the named feeder, which has none.

**What it costs.** A filtered answer remembers up to 32 MiB of times, as one of points does. A changed stamp costs one more call.

**Tests.** `TestALongFilteredAnswerHasOnceAReadingThatGetsItsFeeder` and `TestLongGroupsFailOnlyIfOneOfTheirOwnReadingsGetsItsFeeder`, both seen to fail without it.
