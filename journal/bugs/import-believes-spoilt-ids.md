# `import` believed ids that a spreadsheet had spoilt

**Found by** models testing files.

**How it showed.** The meter `1,000` was saved with a note, and rows under a merged feeder cell with no feeder and none.

**Cause.** Any text may be an id.

**Fix.** Both stop the import, unless `--ids-as-written` is given. In what looks like an export they get a note, as it must come back exactly.

**Test.** `TestWhatSpreadsheetsDoToIDs`.
