# Real use was taken for a jump

**Found by** a model testing clients and connectors, against generated consumption. Both cases came with [the rule for false readings](false-reading-booked-as-energy.md), or were hidden before it.

**How it showed.** A car charger that had used 165.9 kWh in ten days, on a register at 150, gave 0.9 with a count of 0. A register that froze for a day, read every 10 s, lost that day.

**Cause.** No rise of over 100 times the median set the pace, so each step of a charge was a lone jump. A frozen register's leap was set against the time of one step.

**Fix.** Steep rises in a row set the pace. The first try did so beside falls too, where scattered false readings then passed for load in hundreds of generated histories.
Readings at which a register sticks are false if its leap ends where it would be by then. A burst of one reading on a young register still looks like a used meter, and is in doubt.

**Test.** `TestIncreaseOfUnevenLoadsIsWhatWasUsed`, `TestIncreaseOfRegistersThatStandOrLeap`.

**What the fix broke.** A model testing it swapped the meter of a site that had been idle for 60 days, and the used meter's 1,200 kWh passed for catching up.
A register now counts as stuck for four days at most, like other false readings.
Another model found that this never held for a window's first step, which sees only four days. A standstill that reaches back to the first reading in sight no longer counts as stuck either (`TestASwapAtAnIdleSiteIsInDoubtAtTheStartOfTheWindow`).
