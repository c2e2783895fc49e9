# `import` is slow on wide, padded rows between spaces

**Found by** a model testing the fixes to `import`. 300 rows of 200 columns took 5 s, against 0.17 s before.

**Cause.** The check for a blank cell beside one of two words tries each pair of cells with each column as the blank, against up to 32 other rows.

**Fix.** The check no longer weighs shifts. It [asks](../import-asks.md) if there is any, which takes one pass over the row. `TestWidePaddedRowsAreReadInTimeInProportion`.
