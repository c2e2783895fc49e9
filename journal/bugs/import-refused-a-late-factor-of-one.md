# `import` refused a late factor of one

**Found by** a model testing [the fix before it](import-dropped-readings-under-a-qualifiers-name.md), of which it was a regression.

**How it showed.** A file's `multiplier` was blank at first and later 1. It was refused at a later row that had no reading.

**Cause.** In such a row, any number in a column that had none was taken for a reading.

**Fix.** A factor of 1 passes in every row. A code such as `3F`, in such a row of a `status` that was empty, is still refused with its cause, since it looks like a number with a unit.

**Test.** `TestALateFactorOfOneIsNoReading`, which failed without the fix.
