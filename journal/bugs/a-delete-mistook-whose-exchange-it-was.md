# A delete by feeder mistook whose exchange it was

**Found by** a model testing the rule that a delete keeps an exchange unless it plainly takes it. All need undeclared ids.

| how it showed | cause | fix |
|---|---|---|
| Feeder 2's readings had been deleted in windows, to be sent again. A delete of the same id's feeder 1 took feeder 2's exchange. | Any record with prints and no readings was taken for a refiled meter's that was being erased. | A delete notes in a record that it has spared it. Another feeder's delete takes only such a record, or one whose prints were among its own readings. |
| A refiling multiplied the values, and the delete under the old feeder took the exchange. | A leg ran backwards, which passed for proof of a namesake. | It is no proof if the other feeder's step falls or leaps just there. |
| After `delete --feeder 1`, feeder 2's measured 1,440 kWh became an estimated 3,400. | Only both feeders' readings show a namesake, and the delete judged after it had removed its own. | It looks at its own first. |
| The same, where the namesake's readings came after the delete. That was a regression from 0.6.0. | Any step was marked if both legs ran forwards. | Not if the record has prints, neither matches, and it would give the step over a hundred times both its own rise and its neighbours' pace. |

**The note** is a half, added to the whole number that holds scope and prints. That fits a float's 53 bits, and version 6 drops it on reading, so no version is needed. The delete judges again after it, or two deletes at once could each leave the record to the other.

**The first look is not stored.** An earlier attempt stopped at the need to store it, for a delete that fails halfway. But a repeat that lacks it only leaves a record, which is listed and can be withdrawn.
For the same reason it is given up after a quarter of the wait for declarations, so the exchanges' range holds up no delete of readings for long.

**Why the last rule is no bound on use.** [Such bounds failed](../exchanges-by-meter.md#decisions). To mislead this one, both printed readings must have been corrected or superseded, the step must have a hundredfold burst,
and the new meter must end that burst just above where the old one began it.
The first factor was ten, and gave a measured 12 for 32 in `TestAStepThatIsRefiledWithOtherValuesIsMarkedIfItLooksSound`, whose burst is 21-fold. A register of 48,000 kWh beside a namesake that uses 10 a day asks for thousands.

**Costs.** A delete by feeder reads its exchanges once more, unless ids are unique, and writes and judges again those that it spares. In the simulator, a delete of 42 meters with two exchanges each takes 76 scans, and took 45. It was not timed on processes.
A record that 0.6.0 spared outlasts its meter if its printed readings were corrected.

## A shifted refiling with no break

A register that goes on across its exchange, and is refiled with an offset or in another unit, looked like a namesake. The delete took its exchange, and the step stayed measured without it.

| option | |
|---|---|
| Refuse a delete whenever another feeder has the register | With reused ids that is every delete by feeder. |
| Keep every such record | An erased feeder would leave its exchanges wherever others share its ids. |
| **Compare the steps** | A shift or a scale keeps their proportions, and two meters' hardly do. |

So a delete compares up to six readings around the exchange, at the times that both feeders have. If every difference agrees within a hundredth, it stores a print of the other feeder's reading **before** it removes any, so that a repeat finds it too.
That print is salted. It keeps the record and marks the step, but never lets the exchange count: its two readings are in the old unit. A first try used a plain print, and only where a leg ran backwards. It left steps unmarked that came after the delete.

Two tests had namesakes with exactly the same even steps as the deleted meter, and the known bug's test differed from them only in its offset. Such readings now get the safe outcome, and those namesakes have uneven steps.

**Cost.** The first look also reads the other feeders of shared ids, in the same scans.

## What no rule can mend

The bytes are those of the opposite case.

- New values that keep neither the old ones, their proportions nor the exchange's break are a namesake's. So is a single step that is both shifted and scaled, as any step is of any other.
  A delete also has no proportions to go by if it could not read the exchanges in time, and its readings are gone when it is repeated.
- A namesake whose later step could plausibly have passed through the exchange is marked. It has the inputs of a refiling with corrections, whose step comes after the delete: 10 and 60 for 100 and 101, and then 160.
  One has used 100, and the other 100.25. No measured figure is right for both, so the mark is the only right answer. To store the deleted readings' verdict would trade it for a wrong figure.

**Tests.** `TestADeleteLeavesAnotherFeedersExchangeThatHasLostAllItsReadings`, `TestAnExchangeOutlastsARefilingThatShiftsItsValues` and `TestADeletedFeedersExchangeLeavesItsNamesakeMeasured` fail without the fixes.
`TestTwoDeletesAtOnceLeaveNoExchangeOfAnErasedMeter`, `TestAnUnnotedExchangeGoesWithTheReadingsThatHaveItsPrints` and `TestReadingsThatAreRefiledWithSmallCorrectionsKeepTheirExchange` hold what must not change.
`TestAnExchangeOutlastsAShiftedRefilingWithNoBreak` has the shifts, and `TestKnownBugADeletedFeedersExchangeMarksANamesakesPlausibleStep` the mark that remains.
