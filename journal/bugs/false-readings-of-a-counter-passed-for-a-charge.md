# A counter's false readings passed for a car's charge

**Found by** a model testing increases, as a lead: eight wrong hours had no mark. We repeated it with made readings.

**How it showed.** A daily counter of a home with a charger read ten times too much for some hours. In 42 of 200 such series an hour was wrong with `estimated` 0, and in 98 if it read a tenth. `--max-rate` hardly helped.

**Cause.** A counter holds little, so one end of such a run is a leap no greater than the car's. Only the steps beside the fall at its other end were marked. The two leaps differ too much to make an excursion.

**Fix.** A fall that no reset explains shows that one of its sides is false, but not which, or how far. So both are estimated as far as the declared resets, or a day (`internal/points/digest/counterfalls.go`).
One reading that its neighbours refute is excepted, and so is a reset that a meter's clock has moved by up to 65 minutes, since that would mark every hour of every day.

A model testing that found an older fault: after an early reset, the count began again at the declared one, so the time between counted twice. That step is now estimated too. The second test below failed before.

**Cost.** All hours of a day with such a fall are estimated. That day's own figure already was. A counter whose declared reset is hours wrong now has nearly all its hours marked.

**Still open.** False readings that make no fall, as when they [last until the reset](daily-false-readings-passed-for-use.md).

**Tests.** `TestFalseReadingsThatMakeACounterFallLeaveNoHourWrongAndSure`, which failed before, and `TestACountersFallThatIsUnderstoodMarksOnlyTheHoursNearIt`.
