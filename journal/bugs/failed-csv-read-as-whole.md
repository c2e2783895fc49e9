# A failed CSV answer read as whole

**Found by** a model testing collectors and readers, on real processes.

**How it showed.** Polars with chosen columns gave 13,002 rows of 100,001, with no error. pyarrow and DuckDB took a failed answer of one column.

**Cause.** The ending was one cell with an open quote. These readers refused it only for its count of cells.

**Fix.** A row comes first that has a cell too many, text after its closing quotes, and CR LF.

**Tried.** A wide row alone, and the quotes without the CR. Polars took the first in a column of text. DuckDB took both in a file of few, long rows, as it then guesses another format.
A byte that is not UTF-8 in each cell failed them all, but also programs that only decode the file to show its last line.

**Still open.** Polars' lazy count of rows parses no cell, and nothing that is appended fails it. Polars 1.44.2 took all of 7,884 endings: every string of up to four of quote, comma, CR, LF, NUL, 0xff, `#`, a letter and a byte-order mark,
open quotes of up to 16 MiB, a million commas, and 500 random ones. The bytes before the ending are a whole answer's, and have been sent. So only holding back every answer could fix it, and answers have no limit of size.
`TestAReaderThatOnlyCountsLinesTakesAFailedCSV`.

**Test.** `TestUsersProgramsRejectAFailedCSV`.

**Cost.** A reader may now complain of the format. The file's last line still has the reason.
