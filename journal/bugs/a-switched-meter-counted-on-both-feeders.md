# A switched meter counted on both feeders

**Found by** the benchmark's checker, which rejected a feeder's total for the minute of a switch. The checker was then changed to agree. A model auditing the tests saw that, and another showed the bug on real processes.

**How it showed.** One meter of 10 kW, read every 15 minutes, gave 10 + 10 and then 5 + 10 on its two feeders, with `estimated` 0.

**Cause.** A reading held for 2.5 intervals, to bridge one that is missed. It did so even if none followed, and a feeder's total cannot tell a meter that has left from one that has stopped.

**Fix.** It need not tell: both were counted for too long. A hold that runs out is cut to one interval. One that a reading ends is as before.

- The cut is made where holds are added up, so stored figures keep their meaning.
- Keepers cut only if the query says so, which it does from version 7 on. Otherwise a figure would depend on which keeper answered during an upgrade.
- While the next reading is overdue, the hold goes on, and marks the buckets that have ended. The current bucket is not marked, since nearly every one has some late readings.
- Whether a slow meter's hold is cut can depend on a reading beyond a short window's margins, on any feeder. Such a series is now read to the horizon.

The benchmark's checker ends a hold at the meter's next reading on any feeder again. It allows an overdue one only in a row that is marked.

**Rejected.** Looking each silent meter up in the directory: that is a call for every meter of an outage, which is when totals matter most. Only marking the extra time: the figure would stay wrong, and every outage would be a guess.
Cutting an overdue hold at once: the current load would dip whenever readings were a little late.

**What remains.** A meter that is away for just one reading looks, on its own feeder, like one that missed it. That was [mended later](a-meter-away-for-one-reading.md).

**Tests.** `TestASwitchedMeterCountsOnOneFeederAtATime`, `TestAnOverdueMeterIsEstimatedInTheBucketsThatHaveEnded` and `TestAHoldLapsesOnlyFromVersion7`. The models of totals, and the tests that had the old hold's figures, have the new rule.

**Cost.** An outage dips 1.5 intervals sooner, so totals around past outages change. Readings that arrive over an interval late mark the last buckets until they come.
