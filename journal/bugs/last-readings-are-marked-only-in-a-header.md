# Last readings are marked only in a header

**Open. Found by** a model that read the journal against the promises.

**How it shows.** If the asker's clock and most nodes' are slow, last readings with no `to` leave out saved points. In CSV and Arrow only a header, or a note on standard error, says so.

**Cause.** Keepers tell only that the selection has a later reading, which may be known only once the rows have been written.

**Why a fix is not harmless.** A sound meter among slow clocks leaves the same readings and clocks as a fast meter among sound ones. So both get the same answer, and in a large fleet the second is the usual case.
A mark that a reader of CSV sees changes the table that it reads, in ordinary use. Three marks were tried, on sample files and not in the product:

| mark | Python's `csv`, five cells a row | pandas | DuckDB's `COPY` into five columns | the manual's `awk` for silent meters |
|---|---|---|---|---|
| A column `ahead` | Fails | Right | Fails | Right |
| A last row | Fails | A false row | A false row | A false silent meter |
| A first line | Fails | Fails | Fails | Right |

The last row was then built into the command, and tried on a sound cluster with one fast meter. Pandas got a false row, the manual's `awk` a false silent meter, and `import` refused the file. DuckDB's plain read passed over the mark. It was taken out again.

The column is the least harmful, but needs a release that may change the format. It must also be known before the first row, which takes a second query for a long answer.
Parquet's metadata now carries the mark, as it is written last (`TestParquetSaysThatLaterReadingsAreLeftOut`), though programs see that no more than a header. Arrow's schema goes before the mark is known.
[Other designs](../the-present.md#options) were rejected before.

**Test.** `TestReadingsThatAreDatedAheadChangeNoByteOfCSV`.
