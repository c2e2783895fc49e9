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

**Cost.** A daily cycle of a lossless battery is estimated, if it charges or discharges in a single step, or at over 100 times the steps beside it. Registers with a fall or a declaration take another pass, which was not timed.

**Still open.** A counter's false readings need not come back, if they last until its reset. One that uses 0.25 kW and gains a false 7 kWh in each hour from 18:00 has the very readings of a sound one that charges a car each evening.
Any rule gives both one answer, so it marks a steady meter every day or misses the fault. `TestKnownBugFalseReadingsThatLastUntilEachResetPassForUse` builds both.
Also missed are some runs that fill half of every day, or that a series begins or ends in, since they leave no course to return to. A true `--max-rate` catches those that pass it.

**Test.** `TestFalseReadingsThatComeBackAreMarkedHoweverManyDaysHaveThem`, which fails without the fix.
