# `import` saved the stump of a last value

**Found by** a model testing imports.

**How it showed.** An ordinary CSV file that was cut inside `12345.678` gave 123, with exit 0 and no word.

**Cause.** Only an export had to end in a line end.

**Fix.** A last value with no line end stops the import if it has fewer decimals than all of those above, or none and fewer digits. A tester found `9.75` below `12.50` refused by a first form of that (`TestALastValueThatIsOnlySmallerIsSaved`). Another found `1.234` of `1.234.512` saved by the second form, which took a mark of thousands for the decimal mark (`TestALastValueThatIsCutAtAGroupOfThousandsIsNotSaved`). The `e` of a cut `1.234524e+0` passed for a word such as NaN (`TestALastValueThatIsCutInItsExponentIsNotSaved`). Any other gets a note.

**What that left.** A stump that is as long as some value above makes, byte for byte, a whole file that ends in that value, so no rule can take the one and refuse the other. To refuse every file that lacks its last line end would refuse many that people save.

**Closed** by [asking](../import-asks.md). A last cell must now be as long as any above it, or needs `--whole-file`.

**Test.** `TestALastValueThatIsCutShortIsNotSaved`, `TestALastValueWithFewerDigitsThanAllAboveIsNotSaved`, `TestACutLastValueAmongUnevenOnesIsNotSaved`.
