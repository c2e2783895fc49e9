# `import` saved the stump of a last value

**Found by** a model testing imports.

**How it showed.** An ordinary CSV file that was cut inside `12345.678` gave 123, with exit 0 and no word.

**Cause.** Only an export had to end in a line end.

**Fix.** A last value with no line end stops the import if it has fewer decimals than those above, which all have the same. Any other gets a note.

**What remains.** Among uneven or whole numbers, a stump is also a value. To refuse every file that lacks its last line end would refuse many that people save.

**Test.** `TestALastValueThatIsCutShortIsNotSaved`. `TestACutLastValueAmongUnevenOnesIsNotSaved` is expected to fail.
