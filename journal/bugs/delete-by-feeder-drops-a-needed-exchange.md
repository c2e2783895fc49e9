# A delete by feeder dropped exchanges that were still needed

**Found by** a model testing the core of 0.6.0, in four ways. Each exited with 0, and left a wrong bill with `estimated` 0.

| what was done | January, for 744 kWh |
|---|---|
| A meter that had been dark for over four days before its exchange, or idle, was refiled before the new meter reported. | 1,253 |
| The readings were refiled from the exchange on, or up to it. | 892 |
| An exchange was declared for feeder 2 ahead of its register, and the same id's feeder 1 was deleted. | 903.5 |
| A delete was paused while its meters were refiled once more. | 500 of 500 exchanges gone |

**Cause.** The delete kept an exchange only on evidence that it was needed: a step on another feeder, or a reading within four days. It took a feeder with no reading of the register for one that had lost them all.
And it read the directory and then each feeder, with nothing to tell it that readings had moved in between.

**Fix.** The burden of proof is turned round, in `exchange/needed.go`.

- Any reading of the register on another feeder keeps it, even one that is not valid, unless a leg would run backwards or the two feeders contradict each other. With no prints, any reading of the meter does.
- A record of a feeder that is not deleted goes only if it has prints, which show that it once had readings, and its meter has none left wherever it may hold.
  A delete that spares a record without prints gives it some that match nothing, so that an erased meter still leaves nothing. Version 6 reads those as they are meant.
- The delete notes the ranges' indexes, lists the directory again, reads, and then asks whether those meters have had a delete. If so it begins anew. Readings that have come back to the deleted feeder keep the exchange too.

The same mistake was in a restore by feeder, which left out another feeder's exchange for such a meter. And a step with an exchange of its own ignored a second one whose prints it had; it is now marked.

**Not taken.** Judging before the readings are erased which records they hold: a repeat after a failure could no longer tell. Reading twice in place of asking for deletes: readings that go back and forth can be missed both times.
A flag on every spared record would be exact, but 0.6.0's spared records lack it, and would outlast their meters.

**Costs.** An exchange can outlast its own feeder's readings for years, while its meter or a namesake has that register elsewhere. On a namesake it can mark one step. A delete that names no feeder removes it.
For meters on several feeders, a delete makes one more look-up in the directory and up to two more calls for each feeder.

**What it left** was [mended later](a-delete-mistook-whose-exchange-it-was.md), and the prints that match nothing gave way to a flag.

**Tests.** `TestADeleteLeavesAnExchangeUntilItsMeterIsErased` failed in 16 of its first 20 stories without the fix. `TestAnExchangeOutlastsARefilingDuringADelete` holds the delete up at each of its calls, and failed too.
Two tests had demanded the old rule, for a heir with one early reading. They now demand that the exchange stays, and that it goes with the last of the readings or beside a plain namesake.
