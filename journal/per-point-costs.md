# What a point costs, from batch to file and back

Four million live points a CPU-second leaves 250 ns for one validation, one search for new meters, and three times apply, flush and
compaction. The first version (`3653cd9`) took 470 to 2,800. It now takes 280 to 1,000, so **the aim is still missed**.

All figures are from a 32-core AMD EPYC virtual machine at a load average of 70 to 290, where everything ran up to twice as slowly as
in the other entries. So they are CPU time, and the two versions ran side by side. Each is the median of three runs unless it says otherwise.

## Writes

`go test -bench LiveHour -benchtime 1x ./internal/storage/store`, ns a point, before → after. The background collector is left out.

| collectors, points a series in a flush | validate | new meters | apply | flush | compaction | all five seats |
|---|---|---|---|---|---|---|
| district, 360 | 30 → 11 | 42 → 27 | 99 → 53 | 33 → 27 | 0 | 468 → 278 |
| district, 30 | 30 → 11 | 41 → 27 | 99 → 53 | 75 → 30 | 46 → 42 | 731 → 413 |
| scattered, 30 | 31 → 10 | 45 → 28 | 107 → 54 | 80 → 31 | 43 → 43 | 766 → 422 |
| dealt afresh for each batch, 30 | 30 → 10 | 454 → 212 | 653 → 191 | 75 → 29 | 43 → 39 | 2,797 → 999 |
| district, 5 | 32 → 11 | 43 → 26 | 108 → 55 | 240 → 104 | 163 → 129 | 1,608 → 901 |

In the order they were made, with apply's cost in single side-by-side runs, from 88:

1. **Short blocks skip the planner.** Planning cost a microsecond a block, and a flush paid it for every series. A *quick block* is an
   ordinary one with a single width for each column, and the head hands it digits, not floats. At 30 points it takes 2.0 bytes a point
   instead of 1.7, until it is merged. A second format of byte codes was the first idea; it would have been about the same size.
2. **Readings go 128 at a time** (60). A key of up to 31 bytes is four words, kept in the table's row. A stream is one cache line of 16-bit
   tokens, with no branch on the kind of clock. Time steps count from the newest point, so a late reading spoils one token, not three.
   A series takes 144 bytes instead of 155, but its points 1.3 bytes each instead of 1.0.
3. **Memory is asked for early** (50). We had taken apply to be bound by instructions. After step 2 most of it was cache misses.
   Loading the lines in a loop of their own only moved the wait; a prefetch instruction overlaps it with work.
4. **Digits stay digits** (44). The batch's division and the head's multiplication undid each other. The same step removed a load
   that Go makes to check an array pointer for nil, which was a fifth of the time spent following series.

Compaction hardly moved. At 30 points a flush it plans each series twice an hour, which is over half of its time. Writing the first merge as
quick blocks would save about 8 ns a point (an estimate), but a window that saw no second merge would stay twice the size for a day.
A flush and its merges cost 1 to 2 µs a series almost whatever it holds, so rarer checkpoints are the cheapest gain left.

On five real nodes with two million meters (`meterlab bench --saturate --batch 5000`, one run, 0.48 million points a CPU-second), these
packages were 13% of the samples and the kernel 51%. There the cost of messages comes first.

## First contact

A fleet's first ten seconds make every series and directory entry, on the node's loop. `-bench FirstContact` gives one store a million in random order:

| µs a series | before | after |
|---|---|---|
| apply a directory entry | 2.9 | 1.0 |
| apply a first reading | 3.3 | 1.1 |
| flush it | 0.77 | 0.38 |
| find it in a file, after a split or a start | 3.0 | 3.7 |
| longest call, ms | 50 | 28 |

Keeping series in order fetched a name at each step of a binary search. Each id now lies beside its key's first 12 bytes; with 8,
neighbouring meter numbers tied and a first reading took 2.1 µs. The longest call is probably the hash table doubling.

New meters are now looked for in one pass over each file, so that neighbours share a page. Scattered ones share nothing, and got slower.
Both halves of a split started with empty tables, and paid for first contact again, until [they inherited them](write-costs.md).

## Reads

`go test -bench Scan ./internal/storage/store`, ms, the range of three runs:

| scan | before | after |
|---|---|---|
| feeder, last 5 minutes, after a write | 4.3 to 4.9 | 1.3 to 1.4 |
| the same again | 0.28 to 0.37 | 0.13 to 0.23 |
| feeder, last hour from the head, again | 1.2 to 1.6 | 1.7 to 2.0 |
| feeder, a clock hour from a file | 0.25 to 0.28 | 0.18 to 0.21 |
| feeder, an hour across two files | 0.64 to 0.90 | 0.67 to 0.72 |
| meter, 90 days | 0.34 to 0.42 | 0.26 to 0.39 |

- The head now answers with quick blocks of any length. An hour of them is twice the bytes, and some no longer fit the cache: hence the third row.
- The cache takes a block only when the same state is asked for twice, so a feeder that is read once in 10 s pays for no copy.
- The 90 days are bound by memory, not by the checksum's arithmetic. Each page is now prefetched while the one before is checked. That won six of eight
  runs against the old code, by a quarter or so. Every page is still checked on every read.
- The hour across two files has a flat profile, at 220 ns a block, and did not improve.

**Decoding did not get faster.** A plain loop for quick blocks was meant to halve the time of a 30-point block. It only drew level with
the vector loops (163 against 135 ns at best), and is kept for under 24 points: 81 against 124 ns at six. One point went from 51 to 66 ns.

## Bytes

Forty meters with 90 days and a fleet with three hours, bytes a point a copy. The peer's figure is its own count after `meterlab bench --peer`.
Ours is the files of one settled store with the same shape of data, but not the same meters.

| | VictoriaMetrics 1.150 | blocks of 2,048 | 4,096 in files of a week or more |
|---|---|---|---|
| exact grid, exact decimals | 0.765 | 0.769 | 0.757 |
| the default mix | 1.13 | 0.938 | 0.924 |

The first margin is within what the choice of meters could move. The price is that a feeder's hour from more than four days ago may read
twice the bytes. A cluster that has just been loaded reports more, 0.85 to 0.87 and 1.00 to 1.02, as it counts a byte for each unflushed point.

## A day sent again

An end-to-end test found up to 9.4 copies of a day that was sent 261 times, where there should be three. Whether a file repeated stored
points was judged once, at its flush, against one half of a split, and was forgotten at a restart. The planner now probes the files
themselves. Apart from that, a file shared by a split was rewritten only when two fifths of it were unused. It is now a tenth.
