# `import` moved names one column right

**Found by** a model testing the fix for names that moved left.

**How it showed.** `Datum Uhrzeit kw volts ` stood over rows with an unnamed last cell, and volts were saved as kilowatts.

**Cause.** A header that was one name short was always taken to lack that of the time of day.

**Fix.** If the header ends in a space and names the date alone, a known name for the time of day keeps its place, and any other is refused.
Otherwise a known name is refused, as it may head a column of its own.

**What failed.** At first a known name always kept its place, and a model testing that had `timestamp hour kw` save hours as kilowatts. Trusting it after any unknown name did the same to `read_at hour kw`. Guessing from the last column misread `Date Hours kw volts `.

**Test.** `TestAnUnnamedLastCellMovesNoNameRight`.

**What that left.** `Data Godzina kw` has the shape of `date volts kw`, and only the words tell them apart.

**Closed** by [asking](../import-asks.md). A header without a word for each cell needs `--columns`. `TestAnUnknownNameForTheTimeOfDayMovesNoNameRight`, `TestAColumnOfHoursAfterTheDateMovesNoNameLeft`.
