# One odd row silenced `import`'s questions

**Found by** a model testing connectors.

**How it showed.** With a `Total` row, `2026011308` was saved in 2034.

**Cause.** Questions needed every cell of the sample to fit.

**Fix.** Totals, repeated headers and rows with no time leave the sample, and two thirds of the cells are enough. A row against the date order or decimal mark that was worked out can no longer be skipped.

**Test.** `TestOddRowsSilenceNoQuestion`.
