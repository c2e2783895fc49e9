# A reader of a growing export got zeros in place of rows

**Found by** a model reviewing the fix of [a killed export](killed-export-reads-as-whole.md).

**How it showed.** A program that read the file of `query > FILE` as it grew got zero bytes, and never the rows that then replaced them. There was no fault.

**Cause.** The file was extended before each write, so that a kill could not leave it at a line end.

**Fix.** A file gets only the answer's bytes. A kill stops a write at a page's edge, and no order of writes gets a line end past that edge in one step. So the mark is outside the bytes:
an extended attribute, which the file has during each write. `import` refuses a marked file that ends with a page. That covers `>>` too.
A write that fails just after a line end, as on a full disk, takes that byte back.

**What remains.** A copy or a pipe lacks the mark, and so does a file system with no such attributes. That is the known issue of an export that is cut at a line end.

**Test.** `TestAReaderOfAGrowingExportGetsEveryRow`, `TestAFileWhoseQueryIsKilledWithinAWriteIsRefused`, `TestAnExportThatStopsWithinAWriteIsRefused`.
