# A dark day hid a meter's readings with no feeder

**Found by** a model testing [an earlier fix](dark-meter-holds-by-its-rare-feeder.md), as a lead.

**How it showed.** With undeclared ids, an hourly meter had a feeder only at midnight. It was dark for a day, gave one such reading, and stopped. Totals had its load for that day and 60 more hours, with `estimated` 0.

**Cause.** That fix marked a hold only if the reading just before had no feeder, and none came within the hold.

**Fix.** Any near reading with no feeder will do, and the hold is marked even if a late reading ends it. No figure changes.

**What remains.** After five days of only its midnight readings, all its near gaps are a daily meter's, and it is measured as one.

**Test.** `TestAHoldIsEstimatedThoughTheReadingsWithNoFeederEndedADayBefore`, which failed before.
