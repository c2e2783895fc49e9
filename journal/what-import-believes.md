# What import believes

Version 0.1.0 let the later of two rows win, and looked for rows that replace one another only in a file's head, and only by its text columns. An export that
lists one register and then another lost half its readings, with success reported. Names alone cannot cure that, as no list has every utility's word for a register.

## Finding every clash

| option | |
|---|---|
| A set of all keys | Memory grows with the file. |
| Read the file twice | A pipe cannot be, and parsing is most of the time. |
| Check everything on disk, then save | Nothing is saved from a bad file, which is attractive. But parsing and saving no longer overlap, and every import needs the disk. |
| Ask the cluster what it holds | It cannot tell this file's values from those that the file is meant to correct. |
| **Pass on a point outside its series' span, and hold back the rest** | Chosen. The others were argued, not built. |

Most files run one way in time, so nothing waits and the log of all points is written but never read. If it cannot be written, such a file still imports.
Points that wait are compared with the log at 131,072 points, before the first batch is saved, then at every sixteenfold count, and at the end. Whatever does
not fit in memory is dealt out by hash. A pipe of 2.5 million series and 7.5 million rows, with a clash in its last row, was refused in 7.8 s and 295 MB.

## What it costs

Five million points, into five nodes that shared two cores with the import. The machine's load was 35 to 60 on 32 cores, and the two programs also differ in their
client, so these are rough. Seconds, as best / median of seven runs in turn.

| file | 0.1.0 | with the check |
|---|---|---|
| long, by meter | 0.95 / 1.53 | 1.33 / 1.68 |
| long, by time | 1.66 / 2.36 | 1.82 / 2.28 |
| wide, five channels | 0.66 / 1.40 | 1.18 / 2.07 |
| long, shuffled (one run) | 2.5 | 7.4 |

In reading alone, the check costs 30 to 45 ns a point. That shows most in the wide form, where a point took only 41 to 56. The first version doubled the time of
both forms. It hashed each point's names, and wrote 32 bytes a point on the goroutine that parses. The log is now written behind, and leaves out what an
entry shares with the last. Reading `15:04:05` directly, and skipping the checks of a meter that is only digits, paid back part of the rest.

The table's runs split lines eight bytes at a time, as splitting led the profile. Timed alone, that took 41 to 43 ns a row against 36 to 38, and it was taken out.

## Cells that are something else

The check above catches a misread column only if keys collide. A unit that changes, or a period read as a zone, collides with nothing. Those have rules of their own.

- **`04:45-05:00` is both a period and a time in New York.** One cell cannot say, so the column does: two different times with one ending are an offset, and
  so is ISO's `T` unless all are equally long. An offset that no zone has is never one.
- **Which end of a period** is never guessed, since head-ends differ and the error would not show.
- **Numbered periods** count from local midnight. Some markets number by the wall clock. That is caught when a short day has too many periods or a long one has the
  usual number, but only after the day's earlier rows have gone on.
- **A unit or a quality** must say one thing for a whole channel, and is checked on every row. We do not convert units, or know every head-end's codes.

Trying 50 awkward files by hand after all this still found silent errors. A day that runs from 00:15 to 00:00 under one date put its last reading a day early. A time
of day such as `10h30` was dropped as text. Rows in no order could swap the autumn passes. A row with no feeder corrects one that has a feeder, so the two can clash.
Of 160 automatic variants of four files, none was misread, though an id that a spreadsheet had turned into `1,000` is still saved as written, with a note.

## Names

encoding/csv does not say whether a cell was quoted, and drops a carriage return before a newline. Keeping spaces in every quoted cell would have turned a database's padded
`"8812   "` into another meter. So names are exact only under our own header, where a small transformer marks quoted cells with a zero byte, which no name holds.
