# False readings that came every day passed for use

**Found by** a model testing [an earlier fix](sound-declared-meters-were-estimated.md).

**How it showed.** On a `net` register with no `--max-rate`, runs of false readings on each day gave 2,730 wrong days of 11,000 with `estimated` 0.
The search for the same mistake found it with no declaration too: a day that used 25 kWh was 360,748, measured, if the readings came back only on the next.

**Cause.** Leaps were judged by those of other days, which were false too.

**Fix.** False readings return to the register's course, and use does so only by chance. The leaps of such an *excursion* set no pace or habit for a declared register.
For any register, all of an excursion is estimated if a step in it is unexplained (`internal/points/digest/excursions.go`). No undeclared figure changes.

The habit is therefore no longer capped at 100 times the usual step. That cap marked 63 of 366 days of an hourly home with a battery, made from Ausgrid's customer 12 with ten times its panels. None is marked now.

**Sound meters.** That home's use and generation were tried as registers, counters and `net`, read every ½, 1, 6 and 24 hours, with up to 300 times its panels, and so were four days of UK-DALE's house 1.
None of these has more estimated days than before.

**Afterwards,** a model testing the fix found two wrong figures with no mark. Both tests failed before these changes. The Ausgrid home, as `net` with up to 300 times its panels, has no estimated day before or after.

| how it showed | cause | fix | test |
|---|---|---|---|
| A false fall of 3,000 kWh in three steps was measured, which was new | A rare export had no bound | It is at most 100 times the habit | `TestIncredibleFallsAreNoExport` |
| A solar home that read 50 low each morning | Sunrise bent the course | Incredible leaps that cancel need no course | `TestADailyOffsetIsMarkedThoughTheSunRisesInIt` |

Later, a storage heater's daily offset of 50 kWh was found unmarked: the course was drawn at the heater's pace, though it had stood for hours. A level course now counts too. `TestADailyOffsetOfARegisterThatStandsStillIsMarked` failed before.

Runs that fill half of every day turned out to be missed almost only where the series begins or ends in one. Such an end is now marked if the two excursions beside it share a leap. `TestFalseReadingsThatFillHalfOfEveryDayAreMarked` failed before.

**Cost.** A daily cycle of a battery that loses under a tenth is estimated, if it charges or discharges in a single step, or at over 100 times the steps beside it.
One such battery had 2 of 336 hours marked at first, 243 after the fix, and 309 after the later changes. It has the very readings of a daily false offset, and a needless mark is the lesser harm (`TestKnownBugABatteryThatCyclesInSingleStepsIsEstimated`).
We tried measuring the steps between two small leaps that cancel, which are true of a battery and of a constant error alike. That battery then had 69 hours marked.
But a model testing it put another meter's readings there, and got 1.68 kWh for 0.4 with no mark, so it was undone (`TestAnotherMetersReadingsAreNoBatterysCycle`).
Registers with a fall or a declaration take another pass, which was not timed.

**Still open.** A counter's false readings need not come back, if they last until its reset. One that uses 0.25 kW and gains a false 7 kWh in each hour from 18:00 has the very readings of a sound one that charges a car each evening.
Any rule gives both one answer, so it marks a steady meter every day or misses the fault. `TestFalseReadingsThatLastUntilEachResetPassForUse` builds both.
Also missed are some other runs that a series begins or ends in, since they leave no course to return to, and read like a swapped meter. Those were [mended later](../short-figures.md#false-readings-that-have-yet-to-end).
So was one hour in the middle of 20 undeclared series with random values for half of each day. A true `--max-rate` catches those that pass it.

**Test.** `TestFalseReadingsThatComeBackAreMarkedHoweverManyDaysHaveThem`, which fails without the fix.
