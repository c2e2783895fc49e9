# `import` believed ids that a spreadsheet had spoilt

**Found by** models testing files.

**How it showed.** The meter `1,000` was saved with a note, and rows under a merged feeder cell with no feeder and none.

**Cause.** Any text may be an id.

**Fix.** Both stop the import, unless `--ids-as-written` is given.
An export must come back exactly, and pandas can turn its `14` into `14.0` and change nothing else. So an export quotes both ids of such a row, and only then is the id believed. Earlier exports of such ids need the flag.

**What remains.** An empty feeder in what looks like an export gets only a note. Quoting it would change every export of readings with no feeder, and a filter that compares the text would silently miss them.

**Test.** `TestWhatSpreadsheetsDoToIDs`, `TestAnExportWhoseIDsWereSpoiltIsRefused`. `TestAnExportWhoseFeedersWereMergedIsRefused` is expected to fail.
