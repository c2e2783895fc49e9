# Sound declared meters were estimated

**Found by** a model testing [an earlier fix](declaration-makes-false-readings-sure.md), which brought it in. No release had it.

**How it showed.** Hourly solar meters, declared `net`, were estimated on 8 of 20 like days. A daily counter whose car charged over midnight gave 6.6 for 33.2, marked.

**Cause.** Each export and each declared reset was held against the steps near it, most of which were at night. It passed for a wild fall, and struck the real load from the pace.
A reading at the very time of a reset also made the step before it look like the end of a run of false readings.

**Fix.** A fall that the declaration explains may be as great as the register's habit, up to 100 times the usual step. A reset is no fall if its load shows in the next step, or in the two before.

**Tried.** Excusing every reset made false readings that begin at midnight measured use.

**Still open.** An export that most days lack, such as one sunny day or a battery's one cycle, is still taken for false readings. Nothing has been tried, since size alone does not tell them apart. `TestKnownBugARareExportIsEstimated`.
So is a rare load that ends at a reset: `TestKnownBugARareLoadThatEndsAtAResetIsEstimated`. The sums were right in all such trials.

**Tests.** `TestDailyExportsAndALoadAcrossAResetAreMeasured`, `TestFalseReadingsOnEveryDayAreNoExports`.
