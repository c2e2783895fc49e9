# `import` shifted a split number, and took `#REF!` for an id

**Found by** a model testing clients.

| how it showed | cause | fix |
|---|---|---|
| Under `meter,time,kwh,kvarh`, an unquoted `1,000.6` and an empty cell saved 1 kWh and 0.6 kvarh | Blank cells past the table's were always forgiven | Not if a value and the next cell read as one number, unless other rows show that the file pads, or that such pairs are usual in it |
| `#REF!`, `#VALUE!` and `<NA>` were saved as meters | The list of missing ids lacked them | It has them, and spreadsheets' other errors |

**First try.** It compared a row with the first two, and knew only thousands. So it refused a padded `5,230.1`, and still shifted a decimal comma's `1,5`.
Refusing every row that is wider than the others was rejected, since spreadsheets pad rows unevenly.

**Cost.** A file with padded rows may be read once more. From a pipe only the first 256 KiB can vouch for padding.

**Still open.** If every row is `1,5,`, the file has the very bytes of a logger's two whole numbers and a closing comma. So has one such row among pairs of whole numbers. Any rule refuses both files or neither.
`TestKnownBugADecimalCommaInEveryRowPassesForPadding`.

**Tests.** `TestANumberThatItsCommaSplitsIsNotShiftedIntoAnEmptyCell` and `TestASpreadsheetsErrorIsNoID` fail without the fix. `TestADecimalCommaShiftsNothingIntoAnEmptyCell` and `TestUnevenlyPaddedRowsAreImported` fail with the first try.
