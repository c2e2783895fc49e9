# A killed export read as whole

**Found by** the developers, who had written it down as a limit.

**How it showed.** A killed `query` left standard output that ended with a whole row.

**Cause.** Output left in pieces of whole rows.

**Fix.** Each piece of text stops before its last row's last comma, so strict CSV readers and `import` refuse what a kill leaves. Lenient readers, and Arrow's, cannot be helped without changing the formats.

A kill could still stop one piece at a page boundary, which is a line end about once in as many times as a row has bytes. So the command gives a pipe only what it takes atomically, each time up to mid-row.
A file is marked during each write. Extending it with zeros first was tried, and [undone](growing-export-shows-zeros.md).

**What remains.** An export that is cut at a line end is, byte for byte, the whole export of fewer readings. A file that has lost its mark can still be cut there, and so can a download, which the network ends at any byte.
So a whole export would have to differ from a cut one at its end, and also at its start, to tell it from earlier exports and hand-written files. Both marks must be bytes of the CSV. A comment or a closing row is a bad row
to pandas, DuckDB and spreadsheets. Quotes round a cell, or another line end, are not, but they break every script that splits the documented rows at commas or counts lines, and `import` would refuse any export that was filtered.

**Test.** `TestThePiecesOfAnUnfinishedAnswerStopInMidRow`, `TestAnExportThatStopsWithinAWriteIsRefused`. A cut at a line end is a limit in the manual: `TestAnExportThatIsCutAtALineEndIsAShorterExport`.
