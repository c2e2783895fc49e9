# `import` refused sound files for their spacing

**Found by** a model that fuzzed the check for blank cells between spaces.

**How it showed.** Files with one space between cells, a space for the sign, or cells too wide for their padding were said to have a blank cell.

**Cause.** An edge that lined up by chance with the header's, or with other rows', counted as a column.

**Fix.** A row passes if one format, with widths and a sign's space, could have printed its doubtful gaps and those of the other rows. The header counts only if the rows line up with it.

**Test.** `TestRowsThatOneFormatHasPrintedAreReadAsBetweenCommas`.

**What that left.** Trying every width let blanks between single spaces through, so one under five must show in other rows. Some sound files are therefore refused.

**Closed** by [asking](../import-asks.md). `--no-blank-cells` reads any such file. `TestPaddingThatLooksLikeABlankCellIsRead`.
