# When import asks

Six tests showed `import` saving wrong values with exit 0. In each, a sound file has the same bytes, and code chose the likelier reading. Every earlier patch had moved the odds and drawn a new find.
The rule is now that a sign may stop an import, but only the file's structure, a stated convention or a flag chooses what is saved.

| what likelihood chose | now |
|---|---|
| Whether spacing hides a blank cell, by votes of 32 rows and trial widths (333 lines) | A row that has room for a blank and a pair of cells that could be one asks for `--no-blank-cells`. One pass over the row. |
| Where a missing name goes, between spaces | A word for each cell, and a time's name over each part of the time, or `--columns`. |
| Day first in `13.01.26`, at odds of ten to one | `--time-format`. |
| `1.234` as a fraction, between tabs, bars or spaces | `--decimal`, unless some number shows the mark. Between commas it is a fraction. |
| Two like rows at 02:00 as two passes, unless their neighbours were doubled | `--doubled-rows`. |
| One meter's 25th hour vouching for the others' | Each series needs a number that the wall clock lacks, or `--periods-elapsed`. The short day had the same hole. |

Conventions stay, and the manual has them: UTC, 00:00 as a day's start, dots for day first with a full year, and the unit of a Unix time by its century.
Votes still find the separator and the columns' roles, but every row is then held to them, and a column that is left out gets a note.

## The last line end

RFC 4180 needs none, and a cut leaves none.

| option | |
|---|---|
| Always ask | Closes the hole, and stops every such file. |
| Leave the last row out, with a note | Loses a reading of every whole file, with exit 0. |
| Ask if the cell is shorter than all above (the old rule) | Saved 12 for 129 below one 95. |
| **Ask unless it is closed by a quote, left out, or as long as any above** | Chosen. Files of fixed decimals need no flag. |

What remains is a value that first outgrows its column in the very row that is cut: 99, then `10` of 100. It gets a note, and is a limit in the manual.
The price is paid by files of uneven values. All three real files that the tests read ask for `--whole-file` once their last line end is removed: they end in `450`, `0.0` and `0`, under longer values.
Of some 1,100 files that a script made by saving eight samples in other ways, one changed its result, for that reason.

## Wrong guesses

- `--separator space` looked like enough to vouch for the rows. But it also answers another question, and whoever passed it for that would lose the check.
- `--repeated-hour first` looked like enough to call a doubled row a copy. But a fleet's file needs it for a meter that has the hour once, while another reads 0 in both passes.
- Two cells were first thought joinable only in a column of text. A note such as `- none` makes its column look like one of missing values.
- The question about midnight went by the row before 00:00, so the join of two downloads looked like a day's end. It now goes by both neighbours.
  A first form took any series with a tenth of its steps backward for unordered, and so missed three short joined files of 900 generated ones that the old code had asked about.
