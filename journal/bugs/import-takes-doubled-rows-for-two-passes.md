# `import` took doubled hourly rows for both passes

**Found by** a model testing `import`.

**How it showed.** An hourly file had each row twice, and only one pass of the repeated hour. The copy was saved an hour later, also with `--repeated-hour first`.

**Cause.** In an hourly series, the same time twice is the only sign of the second pass.

**Fix.** It is refused if the time before or after that hour has two rows too.

**Test.** `TestHourlyRowsThatAreDoubledAreNoSecondPass`.

**What that left.** If that row alone is doubled, the file is that of a meter which read the same in both hours. No fix exists.

**Closed** by [asking](../import-asks.md). Any such pair needs `--doubled-rows`. `TestALoneDoubledRowOfTheRepeatedHourIsNoSecondPass`.
