# `import` let empty periods vouch for a long day

**Found by** a model testing the fixes to `import`.

**How it showed.** 48 half hours on a day of 25 hours were refused under 48 columns, and passed under 50.

**Cause.** The highest period counted, whether or not it had a value.

**Fix.** The highest that has a value in any series is checked too.

**What failed.** Checking that for each series refused a fleet's file in which one meter had missed its last hour, as a model testing the fix found.

**Tests.** `TestEmptyPeriodsVouchForNoLongDay`, `TestAMeterThatMissesTheLastHourOfALongDayStopsNoFleet`.

**What that left.** A meter that follows the wall clock, padded beside one that does not, has that same text.

**Closed** by [asking](../import-asks.md). A short series needs `--periods-elapsed`. `TestAPaddedMeterThatFollowsTheWallClockIsNotMisplaced`.
