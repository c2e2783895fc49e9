# Parquet as a source of rows

**The problem.** Parquet had a layout of its own, which went by names and types. It lacked nearly all the checks that CSV had gained, and [saved wrong points](bugs/parquet-lacks-the-checks-of-csv.md).

**The choice.** A Parquet file only supplies rows. Its cells are spelt as CSV would have them, and one layout and one reader take both formats.

| option | verdict |
|---|---|
| Copy the checks into the second layout | Rejected. The next check would again be in only one. |
| Give CSV's layout the first rows, and keep the second reader | Rejected. Units, ids, the repeated hour and midnights are judged in every row, and not only in the head. |
| Turn the file into CSV text | Rejected. `--decimal ,` would make 1.234 a thousand, and names would need quoting. |
| **Spell the cells, but pass numbers as they are stored** | Chosen. |
| **Skip the spelling of a row that differs from the last only in its time and readings** | Added, since spelling all rows tripled the reader's CPU. `TestSequelsChangeNothing` holds it to the plain way. |

## What it cost

DuckDB wrote four million points, sorted by meter, with a thousand for each. The machine was overloaded, so only CPU time is given. It is in nanoseconds a point.

| | before | with every row spelt | now |
|---|---|---|---|
| The reader alone, long form in UTC; best of three, in several runs | 130 to 180 | 445 to 490 | 235 to 290 |
| The same in the wide form, with three values a row | 90 to 110 | 210 | 160 to 190 |
| The same in the long form, with no zone | 130 to 165 | 1,100 | 490 to 610 |
| The whole command, with our own export; three runs in turn | 350 to 385 | | 345 to 400 |
| The whole command, with no zone; three runs in turn | 280 to 300 | | 595 to 625 |

Times with no zone are now read through before anything is saved, as in CSV, and on one core. That is the price of the checks of the repeated hour and of midnight.
A file in which the meter changes with every row has every row spelt. Shuffled rows took 1,800 against 1,200, most of it in the check for clashes.

A column of units used to be refused, and is now read if it is steady. Booleans stay readings, though CSV takes `true` for text.
A number such as `1.234` that is stored as text is asked about, as between semicolons, since no commas vouch for its point.

## Folders

A folder called `name=value` acts as the flag for that name would, in both formats. Adding it to each row as a cell was rejected: rows of text differ in width, and flags count columns.
One file cannot show whether a folder tells kinds of reading apart. So that goes by the names that side columns are known by, and any folder above a lone column with no unit in its name is asked about.
