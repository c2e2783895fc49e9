# A step went to two feeders if readings were deleted or delivered during an increase

**Found by** models testing [an earlier fix](feeder-comes-back-during-an-increase.md).

**How it showed.** An increase by feeder gave 18 or 20 kWh for 10, if one of these came between two of a meter's reads:

- Its stay on the first feeder was deleted, or deleted and filed under the second.
- Readings with no feeder got their first named ones, on both sides.
- A stay on a new feeder came late, and the meter had lately been on a third that sorts between them.

**Cause.** The query forgot what it had given. It kept nothing of a meter that seemed to be on one feeder. Of the others it kept where they had readings, but not how many, nor which feeder's read had taken in which.

**Fix.** It remembers, and a later feeder keeps to that or the query fails.

- A meter's first look-up notes which later feeders have readings, and which have steps in the window (`internal/caller/route/firstlooks.go`). Any other feeder's steps came during the query, and are left out.
- A sighting counts each stay's readings. If a stay that was given has lost some, within the readings of a later feeder, the query fails and names the meter.
  A stay that has only lost its start, as by retention, fails nothing unless the loss reaches the window and that feeder has earlier readings.
- Whether an earlier read took a feeder in is kept for each pair.

**Cost.** Up to 16 MiB, of the 64 that a total is charged for. An increase that meets such a delete must be asked again.

**What remains.** Past those 16 MiB, or 65,536 sighted series at a time, no more is remembered. Failing there would refuse every increase of a large fleet in which a meter has moved.
A partial answer notes no more first look-ups once it has a gap. A delete is missed if as many new readings come into the same stay, or if each stay that it takes has one reading.

**Tests.** `TestALaterFeederKeepsToWhatAnEarlierWasGiven` makes fourteen kinds of change before each scan in turn. Also `TestADeleteDuringAnIncreaseLeavesEachStepUnderOneFeeder`,
`TestAFirstFeederThatComesDuringAnIncreaseTakesNoStepThatWasGiven` and `TestALateStayBeyondAThirdFeederHasEachStepOnce`.
Meters that are not remembered were [later marked](../estimates.md#between-an-increases-passes).
