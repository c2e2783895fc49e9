# `import` moved cells left past a blank one

**Found by** a model testing the clients.

**How it showed.** In columns padded with spaces, a row with a blank cell had its volts saved as kilowatts.

**Cause.** Spaces at the line's end made an empty last cell, so the row seemed to have all its columns. A last column that is not saved could stand in for the blank in the same way.

**Fix.** Between spaces, a row must be filled up to the last column that is used or holds numbers.

**Test.** `TestABlankCellBetweenSpacesShiftsNoValue`.

**Again.** A model testing this fix shifted a value with a last column of notes that held `-`. Every column must now be filled.

**A third time.** Another model made up the count of cells with a note of two words, such as `- none`, `NA 42` or `3 4`. The row then has the very cells of a sound one, and only its spacing differs.
So that is now compared with the header's and with 32 rows'. A row is refused if it has two cells that could be one, a gap that could be a blank, and so other values.
Going by any one row refused sound files in which a cell was too wide for its column, so most must agree where that could be the cause. `TestANoteOfTwoWordsHidesNoBlankCell`, `TestSoundRowsBetweenSpacesAreReadAsBetweenCommas`.

**What that left.** Between single spaces, a blank leaves one space more, and so does padding a shorter number. To refuse that would refuse every file that `%5.1f` has written beside a note.

**Closed** by [asking](../import-asks.md). Any row with a second reading needs `--no-blank-cells`. `TestABlankCellThatLooksLikePaddingShiftsNoValue`.
