# Five ways in which an import saved other points than its file's

**Found by** a model testing the clients.

| how it showed | cause | fix |
|---|---|---|
| With unique ids, two feeders' rows gave one reading two values. One was lost, with exit 0. | The check for clashes always went by feeder. | It compares all feeders if ids are unique, or if that cannot be known. An export's leading copies stay apart. |
| `46023,13:00` was saved at midnight. | Only written dates counted as lacking a time of day. | Numbers do too, if they are midnights, or keep one time of day while the column of clocks changes. |
| `1.2345678E7` became a meter. | The pattern of spoilt ids needed a `+`, which Java does not write. | It needs none after a fraction. `1E7` is still an id. |
| A dated row of totals under `Sum` or `Gesamt` became a meter. | Only `Total` was known. | It is a bad row, unless `--ids-as-written`, since a main meter may be called so. |
| Of `meter_no` and `meter_id`, the first was taken. | No other candidate was looked for. | The import asks, unless they agree. |

The second fix showed that Unix seconds which end in 00 passed for a date, so that a sound file with a column of clocks beside them was refused. That is mended too.

**Tests.** `TestWithUniqueIDsTwoFeedersCannotGiveOneReadingTwoValues`, `TestATimeOfDayBesideADateThatIsANumberIsNotDropped` and `TestIDsThatAreInDoubt`.

**Cost.** Such files now need a flag.
