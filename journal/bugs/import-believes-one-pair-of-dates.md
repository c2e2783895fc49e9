# `import` put the day first on one pair of rows

**Found by** a model testing the clients.

**How it showed.** Two meters from 1 January to 1 January, written as `25.01.01`, were saved in the years 2001 to 2031.

**Cause.** [One pair of dates](import-guesses-a-short-year.md) that differed in their first part alone settled it, and there is such a pair where the second meter begins.

**Fix.** All neighbouring rows are counted. The first part must change alone over ten times as often as the last does, or `import` asks.

**Test.** `TestOnePairOfRowsDoesNotPutTheDayFirst`.

**Again.** A model testing this fix misdated monthly and yearly readings in the same way. A change of the month alone now counts against the day being first, and dates that end in 01, 30 or 31 do not count for it. Any change of the last part counts against it too, since a third model misdated a fleet whose meters are each read on their own day of the year. One meter's yearly readings of any other day are the very text of daily ones, and are read so with a note. `TestMonthsAndYearsDoNotPutTheDayFirst`.
