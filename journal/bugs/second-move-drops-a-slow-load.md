# A slow meter that moved twice lost its load

**Found by** a model reviewing totals against the manual, on a mock cluster.

**How it showed.** A daily meter of 6 kW has one reading on a second feeder, and then one on a third. The total of all gave that hour 0.1, and nothing after it.

**Cause.** A feeder's only reading holds for as long as the one before it would have. That went by the earlier reading's own feeder, where it was also the only one.

**Fix.** Such readings pass the hold on, up to 32 in a row.

**Test.** `TestADailyMeterThatMovesTwiceInADayKeepsItsLoad`.
