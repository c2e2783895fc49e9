# A run of false readings set its own pace

**Found by** a model testing clients, in a try at [an earlier fix](declaration-makes-false-readings-sure.md).

**How it showed.** A daily counter used 24 kWh, and sent 21845 and 65535 just before its reset. Declared, the day was 65,535 with `estimated` 0.
A `net` register that sent 65535 and 0 in turn for two minutes had measured days of 60,511 and -60,463.

**Cause.** A step was judged only by those near it. The reset hid the fall that would have made the leaps suspect, and twelve leaps were enough to be the usual step.

**Fix.** Steps are also held against the register's habit: the pace at which it is busy on most of the days in sight. Those at over ten times that show no pace,
if one close by is a fall, or if they end at a reset or exchange (`internal/points/digest/fits.go`). They are then judged by the others, as before.

**Cost.** A rare load that begins and ends within one counter's last steps before a reset is estimated. `--max-rate` ends that.

**Limit.** A counter that reads zero from one reset to the next has the readings of an unused one, and is measured. So are false readings that fill most of the days in sight and never fall against the declaration.

**Tests.** `TestATrueDeclarationNeverMakesARightFigureWrongAndSure` tries eight kinds of false readings under eight declarations. Before the fix, 15 of those pairs failed. `TestASoundDeclaredMeterIsMeasured`.
