# The head: a byte stream for each series, read backwards

The head holds points between checkpoints. A keeper has millions of live series, each of which gets one point every 10 s, so
nothing is in the processor's cache when its next point comes. The aims were 250 bytes a series, few pointers, and 50 ns a point
for apply, flush and compaction together. The first two are met. The third was missed by 2.7 times or more.
This entry describes the first version; [the work on each point's cost](per-point-costs.md) kept its shape and changed its tokens and table.

All figures are single runs on a 32-core AMD EPYC virtual machine shared with other work, at a load average of 20 to 40. The
meters are generated, with mixed clocks, and 10% of them send floats that are not decimals.

## Against the obvious head

`experiments/head-layout` gives 200,000 series 100 readings each, in batches of 5,000. The map holds plain columns, and is
spared keeping its series in order. Times include reading the batch, which alone took 13 to 23 ns a point.

| | map of slices | streams |
|---|---|---|
| district collectors, ns a point | 529 | 86 |
| scattered collectors that keep their meters | 472 | 70 |
| meters dealt to collectors afresh each time | 1,167 | 833, then 680 with fewer guesses |
| bytes a series, with its 100 points | 2,144 | 354 |
| one garbage collection, ms | 53 to 71 | 3 to 13 (2 to 5 with no head) |

A series costs 155 bytes, and a store of 100 series with two files about 32 KB in all.

- **Ids follow arrival, not key order.** Each series remembers which came after it, and that guess is tried before the hash
  table. Key order would suit only district collectors; arrival order makes any stable collector walk memory in sequence.
  With no stable order every step is a cache miss, and the third row is the result.
- **Series outlive a checkpoint**, while at least half of them report. Otherwise each flush would hash and sort them all
  again, and a leader would take every meter for a new one.
- **Tokens lead from the newest point to older ones.** "The last 5 minutes" decodes 30 points, not the 400 before them. A
  late point carries a flag, which says that the reader cannot stop there.
- **Runs of 64 points become blocks at once.** History may be queried while it is still in the head, and 90 days should not be
  encoded again for each query.

## Reading it

Blocks go on the wire, so loose points must be encoded when they are read. That was expected to cost about 0.5 µs a series, and
costs 1.4 to 2. So scans keep the blocks that they encode in a bounded cache, keyed by the stream's exact state.
`go test -bench ScanHead ./internal/storage/store`, with 1,500 series of 360 points:

| scan | no cache | cached |
|---|---|---|
| meter, last hour | 7.2 µs | 0.9 µs |
| feeder, last 5 minutes | 2.1 ms | 0.12 to 0.20 ms |
| feeder, last hour | 13.9 ms | 0.7 to 0.9 ms |

The first read after each new reading still pays in full, and a little more: 2.8 to 3.6 ms for the 5 minutes. So the cache
helps a feeder that is read many times in 10 s, as in an outage, and slightly hurts one that is not.

## Writing it

`go test -bench LiveHour -benchtime 1x ./internal/storage/store` runs 70 minutes with 1% of readings late. Times are ns a point, and
include waits for the disk.

| points a series in a flush | apply | flush | compaction | sum | bytes a point on disk |
|---|---|---|---|---|---|
| 360 | 108 | 28 | 0 | 136 | 1.11 |
| 30 | 99 | 72 | 39 | 210 | 1.20 |
| 30, scattered | 101 | 70 | 43 | 214 | 1.20 |
| 5 | 102 | 226 | 143 | 471 | 1.47 |

A leader spends another 40 ns a point asking which meters are new. Loading history in long runs costs 36 ns a point in all.

A flush costs about 1 µs a series however few points it holds, mostly in planning a block. So checkpoints should be as rare as
memory allows. Apply's profile is flat: a quarter reading the batch, a quarter finding the series, a quarter the token, and
the rest bookkeeping. It is no faster with 30,000 series than with 100,000, so the size of the head is not the limit.
Not tried: keeping batches as they come and turning them into series only at the flush, which would move the cost to every read.
