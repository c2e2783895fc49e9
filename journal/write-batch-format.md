# The write batch format

## The problem

A live write is one reading from each of thousands of meters, so there is no history to take differences from, and the key is most
of each point. A batch crosses the network five times and lands in five logs. It is read about five times too: validated and checked
for new meters by the leader, then applied by three keepers. We aimed at 6 bytes a point and a few nanoseconds to read one.

## What was tried

One reading from each of 5,000 meters of a district. Times are ns a point, best / median of 101 alternating rounds, on a shared, busy
Zen 5 virtual machine (`go run ./experiments/batches`).

| format | bytes | write | read |
|---|---|---|---|
| plain rows: key, time, value | 36.0 | 5 / 9 | 3 / 4 |
| rows, then S2 | 13.9 | add 65 / 87 | 26 / 32 |
| rows, then zstd at its fastest | 10.7 | add 147 / 272 | 38 / 59 |
| **records with a control word** | 6.5 | 44 / 71 | 13 / 20 |

[Records](../docs/internals/formats/batch.md) beat both compressors on every count. Plain rows are far cheaper to read, but would put 180 bytes
a point into the logs in place of 33, for a point that is finally stored in less than one.

Of the 6.5 bytes, two are the control word, which usually holds the time as well. The rest is the changed end of the meter number,
and the value's digits. A format of bit-packed columns was not built. It might save a byte and read faster, but a scattered write reaches
each range as a handful of points, where column headers would cost most.

## The read target was missed

Reading takes 13 to 20 ns a point, or 17 to 28 with three channels. Five reads are then 65 to 100 ns of a budget of 250. We had blamed
mispredicted branches, as a tenth of the meters have another kind of clock and a tenth another kind of value. A path without those
branches gained only about a quarter (from 17-23 ns to 14-19 over four alternating runs). [Reading many records in one loop](per-point-costs.md) came next.

Validation adds 2 to 5 ns where only a meter number changes, since it then checks just that number. A change of feeder takes the full
check of the key, so validating a scattered batch costs 36 to 59 ns a point.

## Sorting

A stable comparison sort took 366 / 476 ns a point. Adding and sorting now take 38 / 57 together. Few of a key's bits vary within one
write, so up to 32 of those are packed above the point's index, and the words are sorted by radix. Ties are sorted again in the same way.

## What went wrong

- The Reader first held its 1 KB of state by value. Since Go 1.22, `for r := b.Reader(); r.Next(); {` copies `r` on every turn, and
  that is how callers wrote it. It is now one pointer to pooled state. Pooling also ended the regrowth of its buffers, which took
  reading long history from 21 ns a point to 1 or 2.
- The pooled state kept the last batch's channel table, which a damaged batch could reach and panic on. The test that damages batches caught it.
- A block can hold 4,096 points in about 20 bytes, so a small batch could ask for gigabytes. Hence the limit of 2^20 points.
