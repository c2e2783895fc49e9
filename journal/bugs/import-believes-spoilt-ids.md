# `import` believed ids that a spreadsheet had spoilt

**Found by** models testing files.

**How it showed.** The meter `1,000` was saved with a note, and rows under a merged feeder cell with no feeder and none.

**Cause.** Any text may be an id.

**Fix.** Both stop the import, unless `--ids-as-written` is given.
An export must come back exactly, and pandas can turn its `14` into `14.0` and change nothing else. So an export quotes both ids of such a row, and only then is the id believed. Earlier exports of such ids need the flag, since they have the very bytes of a spoilt one.
Of 1,500 small exports of odd ids that 5a2adf5's writer made, 584 were refused. Each refusal named the flag, and with it all came back exactly.

An empty feeder in what looks like an export at first got only a note, since quoting it would change every export of readings with no feeder, and a filter that compares the text would silently miss them.
But merged cells never repeat a feeder, so only an export with one row to a feeder above its first empty one can pass for them. Just that series is now quoted, and unquoted it stops the import.
pandas and DuckDB read the same ids from both forms.

**Test.** `TestWhatSpreadsheetsDoToIDs`, `TestAnExportWhoseIDsWereSpoiltIsRefused`, `TestAnExportWhoseFeedersWereMergedIsRefused`, `TestEmptyFeedersInAnyOrderComeBackFromAnExport`.
