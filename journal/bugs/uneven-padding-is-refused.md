# Import refused some sound files that were padded unevenly

**Found by** a model testing the guard against decimal commas. It was a regression of bdbd0e8e: a8378ce3 takes these files.

**How it showed.** All rows but the last had a closing comma, and a second column of whole numbers was mostly blank. The file was refused at `300,20`, and nothing was saved. So were two joined exports, with one and two closing commas.

**Cause.** Once any row was narrower, `mayBeSplit` ignored how many were padded as far as the one that it judged.

**Fix.** Such files are padded in blocks. A row passes if it lies among 16 or more that are surely padded, with none of another width between them (`internal/dataio/csvimport/padblocks.go`).
Counting the padded rows of the whole file was rejected, since one padded export would then excuse the decimal commas of the next.

**What remains.** A row such as `300,20,` is still refused at the seam of two blocks, or where the padding changes every few rows. It has the very bytes of a narrower row with 300.20.
From a pipe, only blocks in the first 256 KiB count.
Within a block, a `1,5,` that also lacks its pad is now read as two values, as it always was if no row was narrower.

**Tests.** `TestOneNarrowerRowOutweighsNoBlockOfPaddedOnes` and `TestJoinedExportsMayBePaddedDifferently` failed before. `TestABlockOfPaddedRowsExcusesNoSplitNumberBesideIt` guards the refusals.
