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
For the same reason it is given up if it has [read no exchange](#ways-past-the-refusal) after a quarter of the wait for declarations, so the exchanges' range holds up no delete of readings for long.

**Why the last rule is no bound on use.** [Such bounds failed](../exchanges-by-meter.md#decisions). To mislead this one, both printed readings must have been corrected or superseded, the step must have a hundredfold burst,
and the new meter must end that burst just above where the old one began it.
The first factor was ten, and gave a measured 12 for 32 in `TestAStepThatIsRefiledWithOtherValuesIsMarkedIfItLooksSound`, whose burst is 21-fold. A register of 48,000 kWh beside a namesake that uses 10 a day asks for thousands.

**Costs.** A delete by feeder reads its exchanges once more, unless ids are unique, and writes and judges again those that it spares. In the simulator, a delete of 42 meters with two exchanges each takes 76 scans, and took 45. It was not timed on processes.
A record that 0.6.0 spared outlasts its meter if its printed readings were corrected.

## A shifted refiling with no break

A register that goes on across its exchange, and is refiled with an offset or in another unit, looks like a namesake. The delete takes its exchange, and the step stays measured without it. A first fix was taken back, and the second [mends a part](#refusing-the-delete).

| option | |
|---|---|
| Refuse a delete whenever another feeder has the register | With reused ids that is every delete by feeder. |
| Keep every such record | An erased feeder would leave its exchanges wherever others share its ids. |
| Compare the steps | A shift or a scale keeps their proportions. The wrong guess was that two meters' hardly do. |

Commit 23239da2 compared up to six readings around the exchange, at the times that both feeders had. If every difference agreed within a hundredth, it stored a salted print of the other feeder's reading, which kept the record and marked the step.
Two tests had namesakes with the same even steps as the deleted meter, and were given uneven ones to pass. That was the warning, and it was missed.

**The regression** was found by a model testing that fix. Common times on one side of the exchange were enough, with any origin and scale, so any two registers that had each risen evenly over three readings matched.
A delete gave its exchange to such a namesake, whose measured day of 48 kWh became an estimated 90,119.5. With random use that hit 3 to 32% of namesakes.

| option | |
|---|---|
| Demand uneven steps, on both sides | Left for later. Meters that count whole units can still agree by chance over five steps. It would also miss even refilings, and those whose step comes after the delete. |
| **Take the fix back** | Namesakes are plain use, and a shifted refiling across an exchange with no break is rare. The two tests have their first inputs again. |

## Refusing the delete

The stricter rule asks for common times on both sides, three steps that agree within a hundredth, and steps and paces that differ by over a tenth. So it includes the exchange's own step, and only an exchange with no break can match at all.
Of 20,000 random pairs of such registers that count whole units, 489 matched with half a unit in a mean step, 4 with two units, and none with 20 or 2,000. That is too many to hand the exchange on.

| option, where the rule matches | |
|---|---|
| Store a print, as before | A namesake's figure is spoilt. So is the refiled one's: the exchange has the old unit, and gave an estimated 1,087.5 for 48. One print also served only one of two feeders. |
| Take it, and say so | A delete over HTTP or from Go has no place for a note, and a script reads none. Not built. |
| **Refuse, and name the meter and both ways on** | Chosen. It stores nothing and changes no figure. A wrong guess costs the withdrawal of an exchange that was to go anyway. |

It refuses only where the exchange would have gone. The first draft took uneven paces for enough, and so refused a namesake with equal steps of which one spanned two days. `TestADeleteLeavesNoExchangeToANamesakeWithTheSameSteps` caught that, and is unchanged.
The draft's advice to withdraw the exchange on the other feeder could not be followed, since it does not hold there.

**Cost.** One more read of the other feeders' readings, only for exchanges with uneven steps and no break. It was not timed.

**Still open** are even registers, refilings with other steps, those whose step comes after the delete, and a delete that gives up its first look.

**Runs.** The finder's script with steady namesakes passes, as does its control. Its script of a scaled refiling to two feeders now meets the refusal, and so cannot tell. A copy that follows the advice gets a measured 48, also in the control. Sixty seeds of the simulated operator met no refusal.

## Ways past the refusal

A model testing the refusal got past it in four ways. Each time the exchange went, and the refiled day was 32 kWh for 24, unmarked.

| way | cause | outcome |
|---|---|---|
| The meter had been refiled once before, unchanged. | Only the readings on the record's own feeder were compared, and those had gone. | **Fixed.** Any deleted feeder's readings are compared if they have its prints, or it explains their step. Such a record is a reason to refuse only if no feeder that is left would keep it. |
| The look was slow, as with many exchanges, or another feeder was down. | It was given up after a quarter of the wait, and its errors were dropped. | **Fixed.** Once it has read an exchange it runs to its end, and if it fails nothing is deleted. |
| The exchanges' range was down. | The delete took the readings unchecked, and its repeat took the exchange. | **Open.** |
| A delete of other times had taken the readings on one side. | The second delete has only two steps to compare, and the very readings of a steady namesake. | **Open.** |

Both open ones have a patch in [experiments](../../experiments/shifted-refilings).

| attempt | why it was not taken |
|---|---|
| Never give the look up | Then no delete by feeder begins while the first range is down. All three cases of the fault test `TestADeleteReachesSoundRangesWhileTheFirstIsDown` fail, and no replacement could be as strict. |
| Look at the exchanges of all times, and refuse the first delete | It does refuse the finder's case. But every delete of a few hours would then read the whole fleet's exchanges, and need the ranges around them. It would also refuse deletes that take no exchange, and there was no time to see how often. |

**Costs.** A delete by feeder that meets an exchange now removes nothing while a range with that register is down, where it removed what it could and failed. It also reads around the records that an earlier delete has spared. Neither was timed.

**Runs.** The finder's script passes for the earlier refiling, as does its control, and still fails for the delete in parts. The script with steady namesakes passes.
With 100,000 other exchanges the refusal came in 0.8 s, which is too soon to have met the old limit. The test on virtual time does meet it.

## What no rule can mend

The bytes are those of the opposite case.

- New values that keep neither the old ones nor the exchange's break may be a namesake's. An even register that is shifted has just the readings of a steady one.
- A namesake whose later step could plausibly have passed through the exchange is marked. It has the inputs of a refiling with corrections, whose step comes after the delete: 10 and 60 for 100 and 101, and then 160.
  One has used 100, and the other 100.25. No measured figure is right for both, so the mark is the only right answer. To store the deleted readings' verdict would trade it for a wrong figure.

**Tests.** `TestADeleteLeavesAnotherFeedersExchangeThatHasLostAllItsReadings`, `TestAnExchangeOutlastsARefilingThatShiftsItsValues` and `TestADeletedFeedersExchangeLeavesItsNamesakeMeasured` fail without the fixes.
`TestTwoDeletesAtOnceLeaveNoExchangeOfAnErasedMeter`, `TestAnUnnotedExchangeGoesWithTheReadingsThatHaveItsPrints` and `TestReadingsThatAreRefiledWithSmallCorrectionsKeepTheirExchange` hold what must not change.
`TestADeleteGivesNoExchangeToASteadyNamesake` fails with the first comparison of steps. `TestADeleteIsRefusedWhileShiftedOrScaledReadingsWouldLoseTheirExchange` and `TestFewNamesakesPassForAnImage` have the refusal.
`TestADeleteIsRefusedWhileShiftedReadingsWouldLoseAnInheritedExchange` and `TestADeleteRemovesNothingUntilItHasComparedItsExchangesReadings` fail without the two later fixes.
The [known issues](../../docs/known-issues.md) name the tests of what remains.
