# `import` shifted a split number, and took `#REF!` for an id

**Found by** a model testing clients.

| how it showed | cause | fix |
|---|---|---|
| Under `meter,time,kwh,kvarh`, an unquoted `1,000.6` and an empty cell saved 1 kWh and 0.6 kvarh | Blank cells past the table's were always forgiven | Not if a value and the next cell read as one number, unless other rows show that the file pads, or that such pairs are usual in it |
| `#REF!`, `#VALUE!` and `<NA>` were saved as meters | The list of missing ids lacked them | It has them, and spreadsheets' other errors |

**First try.** It compared a row with the first two, and knew only thousands. So it refused a padded `5,230.1`, and still shifted a decimal comma's `1,5`.
Refusing every row that is wider than the others was rejected, since spreadsheets pad rows unevenly.

**Second try.** Any one padded row excused all others, so a model testing it still got 1 for `1,000.6` where every row had a closing comma. A row now vouches only for its own width or less, and only if the second column is ever filled by itself.
`1.000,6` and `1,5E-05` now count as one number too. `TestPaddingExcusesOnlyRowsThatAreLikeIt` failed before.

**Cost.** A file with padded rows may be read once more, in full. From a pipe only the first 256 KiB can vouch for padding.

**Still open.** If every row is `1,5,`, the file has the very bytes of a logger's two whole numbers and a closing comma. So has one such row among pairs of whole numbers. Any rule refuses both files or neither.
`TestTwoWholeNumbersAndAPadInEveryRowAreTwoValues`.

**Tests.** `TestANumberThatItsCommaSplitsIsNotShiftedIntoAnEmptyCell` and `TestASpreadsheetsErrorIsNoID` fail without the fix. `TestADecimalCommaShiftsNothingIntoAnEmptyCell` and `TestUnevenlyPaddedRowsAreImported` fail with the first try.
