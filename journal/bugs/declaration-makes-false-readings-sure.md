# A true declaration made false readings measured use

**Found by.** A model testing readers.

**How it showed.** A meter that used 24 kWh a day sent 65535 and then 0. Undeclared, both days were 24 and estimated. Declared with a top, or as `net`, they were tens of thousands, with `estimated` 0.
For a `net` meter with two readings in reach, one false zero was enough.

**Cause.** A declared register's steps are judged by size alone, so no fall was left to make the leaps near it suspect, and they set each other's pace.
A lone step was compared with the reading before it, which no fall to zero can pass.

**Fix.** A fall or rollover of over ten times the usual step makes those near it suspect, as any fall does with no declaration. A lone step is compared with its lower end.

**Rejected.** Marking every step of ten times the median would mark each car that is charged.

**Limit.** The usual step is the upper quartile of those near. Where leaps are over a quarter of them, they still set the pace. That [has been mended](run-of-false-readings-sets-its-own-pace.md).

**Tests.** `TestATrueDeclarationMakesNoFalseReadingsMeasuredUse`, `TestANetRegistersOnlyStepIsInDoubtIfItMoreThanHalvesIt`.
