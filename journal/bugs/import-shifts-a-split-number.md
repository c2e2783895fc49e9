# `import` shifted a split number, and took `#REF!` for an id

**Found by** a model testing clients.

| how it showed | cause | fix |
|---|---|---|
| Under `meter,time,kwh,kvarh`, an unquoted `1,000.6` and an empty cell saved 1 kWh and 0.6 kvarh | Blank cells past the table's were always forgiven | Not if one of the first two rows is shorter, and a value and the next cell read as one number with a comma between its thousands |
| `#REF!`, `#VALUE!` and `<NA>` were saved as meters | The list of missing ids lacked them | It has them, and spreadsheets' other errors |

**Rejected.** Refusing every row that is wider than the others, since spreadsheets pad rows unevenly. So a decimal comma that splits a number before an empty last cell still passes: it is the very row of two whole numbers and a pad.

**Cost.** An unevenly padded row with values such as `5,230.1` is now refused.

**Tests.** `TestANumberThatItsCommaSplitsIsNotShiftedIntoAnEmptyCell` and `TestASpreadsheetsErrorIsNoID`. Both fail without the fix.
