# `import` moved cells left past a blank one

**Found by** a model testing the clients.

**How it showed.** In columns padded with spaces, a row with a blank cell had its volts saved as kilowatts.

**Cause.** Spaces at the line's end made an empty last cell, so the row seemed to have all its columns. A last column that is not saved could stand in for the blank in the same way.

**Fix.** Between spaces, a row must be filled up to the last column that is used or holds numbers.

**Test.** `TestABlankCellBetweenSpacesShiftsNoValue`.

**Again.** A model testing this fix shifted a value with a last column of notes that held `-`. Every column must now be filled.

**Still open.** Another model made up the count of cells with a note of two words. The row is then the very text of a sound one, but for its alignment. `TestANoteOfTwoWordsHidesNoBlankCell` is expected to fail.
