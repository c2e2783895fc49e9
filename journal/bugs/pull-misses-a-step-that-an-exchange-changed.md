# A pull left out a step whose figure an exchange had changed

**Found by** [the model of exchanges](../model-of-exchanges.md), and by a model following leads at 0.6.0. In both cases a billing copy stayed wrong for good.

## An act on another feeder

**How it showed.** An id got another feeder. A step went from a measured 10 to an estimated 5, and no pull gave its readings.

**Cause.** Where an exchange holds depends on its id's other feeders, readings and exchanges. A pull of one feeder has no record of changes for those.

**Fix.** Unless ids are unique, every pull gives the readings of the steps that can change so: where an exchange holds only if it fits, or has no feeder while its id has several.
A delete no longer writes spared exchanges again to tell pulls of them.

**Not taken.** Giving the readings beside every exchange, which would have every such meter billed again each night. A hash of the verdicts in the cursor, which would miss one that changes and changes back between two pulls, while a bill is made.

**Cost.** Each such pull reads all exchanges and their meters' directory entries, and repeats two readings for each of those steps until an admin declares it for its feeder.
With 100,000 exchanges on five busy nodes, a pull of one feeder with no news took 0.81 s, against 0.08 s at 0.6.0 (medians of seven).
Since then, a pull that meets over 1,024 lists its feeders' meters, and reads only theirs if those are under 16,384. `TestAPullOfAFeederLooksUpOnlyItsOwnMetersAmongManyExchanges` counts its look-ups; it was not timed again.

## A deleted exchange

**How it showed.** A delete of ten minutes took an exchange and no reading. The next day went from a measured 24 to an estimated 23.83, and the pull had only the ten minutes.

**Cause.** A pull looked only at the exchanges that had been written.

**Fix.** A delete with two ends names each exchange that it takes, and the pull gives the readings beside those. No other delete leaves a step there.
The range keeps only some 700 removals. If it has forgotten some, the pull gives the whole series of each delete of readings that has two ends.

**Not taken.** Giving the readings beside every delete of readings: a pull can come between that and the exchange's removal. Leaving a marker in the exchange's place: it must be written after the erase, and a repeat after a failure would not know to.

**Costs.** A delete with two ends removes about 1,000 exchanges a second. The range's record then has their channels and times.

**A hole in that.** A pull still missed the step if an earlier one had run between the delete's two parts, and the range had then forgotten the removal. The delete of the readings lay before its cursor.
Such a pull now asks the ranges for all the deletes with two ends that they remember, and not only the new ones. So it gives more, but only after some 700 exchanges have gone since the last.
Refusing the cursor would be exact, but would have a billing copy made anew whenever a feeder is erased. A range that forgets a delete of readings refuses every cursor from before its forgetting,
so a step could now be missed only if both ranges forget, and the second stops exactly between that delete and the pull that followed it. `TestAPullAfterVeryManyDeletesGivesTheStepOfAnExchange` shows the hole at each call of the delete.

## Tests

`TestAPullTellsOfAMarkThatAnotherFeederBringsOrEnds` was the known bug's test. It and `TestAPullGivesTheReadingsBesideAnExchangeThatWasDeleted` fail without the fixes.
The model now demands both readings of any step whose figure changes while its feeder's readings do not. It had asked that only after some kinds of acts.
