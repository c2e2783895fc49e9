# A feeder's increase read every meter that had ever moved by itself

**Found by** a model testing [the fix of stays](transferred-meter-counts-on-both-feeders.md).

**How it showed.** The query took many times as long, also for a window far from the move, and where ids were only reused.

**Cause.** The directory has no times, so each such meter took a scan of each of its feeders, and a merge of their points.

**Fix.** One scan of each feeder gives the course of the wanted series: their first and last time, their least and greatest value, and whether they fell. A feeder that can claim no step is ruled out, and keepers add up the meter as any other.
A meter that has only left is not ruled out, as it may be back before its steps are read.

| a day's increase of hourly readings, three runs on a busy machine | before | after |
|---|---|---|
| 10,000 meters that never moved | 1.2 to 1.9 s | 1.2 to 2.0 s |
| 10,000 that came from 50 feeders 40 days before | 9.6 to 12.5 s, 30,000 scans | 1.3 to 1.8 s, 290 scans |
| 500 ids on each of 12 feeders, with unlike registers | 28 to 34 s, 78,000 scans | 1.6 to 2.2 s, 980 scans |

**What remains.** Meters that moved near the window, and namesakes whose values overlap, are still read one by one.
The query still needs the directory, and every feeder that its meters have been on. Asking only across a silence was the first fix of stays, and was wrong: a feeder that has every other reading
has no silence, and holds the very readings of one that has them all. Only times in the directory could spare an old feeder, and each write would have to keep them.
So the history checker's `no-service` rule still excuses an increase while its meters' part of the directory is down. It does not excuse one for other feeders, which its registers never have.

**Test.** `TestOtherFeedersThatClaimNoStepCostNoCallsForEachMeter`. `TestSiftingChangesNoIncrease`, `TestAMeterThatReturnsDuringAnIncreaseLeavesItsStayBehind` and
`TestAnIncreaseNeedsOnlyTheFeedersOfMetersThatReportNearItsWindow` guard the figures and the need.
