# `import` moved names one column right

**Found by** a model testing the fix for names that moved left.

**How it showed.** `Datum Uhrzeit kw volts ` stood over rows with an unnamed last cell, and volts were saved as kilowatts.

**Cause.** A header that was one name short was always taken to lack that of the time of day.

**Fix.** A known name for the time of day keeps its place. After a name for the date alone, a header that ends in a space is refused if the next name mentions a time or the last column is text.

**Test.** `TestAnUnnamedLastCellMovesNoNameRight`.

**Still open.** `Data Godzina kw` has the shape of `date volts kw`, and only the words tell them apart. `TestAnUnknownNameForTheTimeOfDayMovesNoNameRight` is expected to fail.
