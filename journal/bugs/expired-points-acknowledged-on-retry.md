# Expired points were acknowledged on a retry

**Found by.** A model testing storage.

**How it showed.** `write` printed "saved 101 points", of which 100 were stored nowhere. The first answer was lost, and the retention was turned off before the retry.

**Cause.** A repeat was answered with the range's present horizon, not the one that had filtered its points.

**Fix.** The retry table keeps the horizon with each writer's last piece.

**Test.** `TestARepeatIsToldOfThePointsThatItsFirstAttemptLeftOut`, with a planted bug.
