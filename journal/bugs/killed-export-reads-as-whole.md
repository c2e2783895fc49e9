# A killed export read as whole

**Found by** the developers, who had written it down as a limit.

**How it showed.** A killed `query` left standard output that ended with a whole row.

**Cause.** Output left in pieces of whole rows.

**Fix.** Each piece of text stops before its last row's last comma, so strict CSV readers and `import` refuse what a kill leaves. Lenient readers, and Arrow's, cannot be helped without changing the formats.

A kill could still stop one piece at a page boundary, which is a line end about once in as many times as a row has bytes. So the command gives a pipe only what it takes atomically, each time up to mid-row.
A file it first extends with zeros to where the piece will end, which also covers a full disk.

**What remains.** An export that is cut at a line end is, byte for byte, the whole export of fewer readings. A file opened to append, a socket and a download can still be cut there.
A closing mark would need a new header too, to tell it from earlier exports, and would break every reader that takes the CSV for plain rows.

**Test.** `TestThePiecesOfAnUnfinishedAnswerStopInMidRow`, `TestAnExportThatStopsWithinAWriteIsRefused`. `TestAnExportThatIsCutAtALineEndIsRefused` is expected to fail.
