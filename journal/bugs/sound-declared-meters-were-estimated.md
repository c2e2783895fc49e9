# Sound declared meters were estimated

**Found by** a model testing [an earlier fix](declaration-makes-false-readings-sure.md), which brought it in. No release had it.

**How it showed.** Hourly solar meters, declared `net`, were estimated on 8 of 20 like days. A daily counter whose car charged over midnight gave 6.6 for 33.2, marked.

**Cause.** Each export and each declared reset was held against the steps near it, most of which were at night. It passed for a wild fall, and struck the real load from the pace.
A reading at the very time of a reset also made the step before it look like the end of a run of false readings.

**Fix.** A fall that the declaration explains may be as great as the register's habit, which [leaves out false readings](daily-false-readings-passed-for-use.md). A reset is no fall if its load shows in the next step, or in the two before.

**Tried.** Excusing every reset made false readings that begin at midnight measured use.

**Rare exports.** One that most days lack was still taken for false readings. But those come back, and a swap falls once. So three or more wild falls together, with no wild rise among them,
are now an export, unless one rise within four days undoes half of it. With 30 times the panels of Ausgrid's customer 12, and sun on one day in ten, its half-hourly and hourly years had 4 and 19 days marked, and now have none.
An export of only one or two steps, as a daily meter gives, has the readings of a swap for a lower meter, and stays estimated. So does one that is still going on.

**Still open,** with no fix: a rare load that ends at a reset. A counter that draws 7 kW from 18:00 until midnight reads just as an idle one whose readings are 7, 14 and so on too high, since the reset hides whether they would have come back.
Measuring the first would make the second wrong and sure, which `TestATrueDeclarationNeverMakesARightFigureWrongAndSure` forbids for a ramp. The sum is right, and `--max-rate` lifts the mark. `TestKnownBugARareLoadThatEndsAtAResetIsEstimated`.

**Tests.** `TestDailyExportsAndALoadAcrossAResetAreMeasured`, `TestFalseReadingsOnEveryDayAreNoExports`, `TestFallsThatAreUndoneLaterAreNoExport`, and `TestARareExportIsMeasured`, which failed before.
