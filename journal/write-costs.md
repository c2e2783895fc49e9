# What a write costs on a running cluster

The aims were 4 million points a CPU-second through the Go client, twice one-node VictoriaMetrics as line protocol, and 250 bytes a
live series. [The store's share](per-point-costs.md) had been cut already, and the cluster still wrote 0.7 million and 0.24 million.
Unless a row says otherwise, figures are single runs of five nodes with two threads each, which shared six cores with the driver,
on a 32-core AMD EPYC virtual machine at a load average of 30 to 120. The same run varied by a fifth.

## Where the time went

`perf` on all five nodes, 64 writers, batches of 1,000: a third in system calls, 8% in Go's monitor thread, 9% allocating, and 22%
in the store. With 16 writers each write cost 1.8 syncs and 6.7 envelopes. Line protocol's parser was only 6% of its run: **most of
its gap to the Go client came from being measured with 16 writers and not 64.**

## The bottlenecks, in turn

**1. Every leader's wave made every node sync.** Waves were 4 ms apart on each machine, and unrelated. Now a machine that hears a
partner's wave sends its own, and waits a fifth of the pace before it syncs. The pace grows with the number of writers, because a few
writers that wait only stand idle. 16 writers, Go client:

| join after | pace a writer, ms | sync waits | least gap between syncs | syncs a write | envelopes a write | writes a second | M points a CPU-second |
|---|---|---|---|---|---|---|---|
| as before | | | | 1.82 | 6.7 | 1,080 | 0.30 |
| 1/2 of the pace | 0.25 | 1/8 | | 0.93 | 2.9 | 1,000 | 0.38 |
| 3/4 | 0.25 | 1/4 | | 0.78 | 3.1 | 1,120 | 0.41 |
| 3/4 | 0.25 | 1/4 | 1/2 | 0.97 | 3.1 | 1,040 | 0.36 |
| all | 0.25 | | 3/4 | 0.95 | 3.3 | 850 | 0.33 |
| 3/4 | 0.5 | 1/4 | 1/2 | 0.71 | 2.0 | 1,180 | 0.46 |
| 3/4 | 1 | 1/4 | 1/2 | 0.68 | 1.9 | 770 | 0.39 |

We took 3/4, 0.4 ms and no gap. All rows but the first include step 2. The price is throughput for a fixed number of writers that
wait for each other's waves on a machine with cores to spare; see the last table.

**2. Half of Raft's messages said nothing.** It announces each commit with an empty append, and the follower repeats its
acknowledgement. The repeat is dropped. The announcement waits for the next entry, or 50 to 100 ms, unless the follower has had a
read waiting in the last 10 s. A first read asks for it alongside its read check. Sending entries to witnesses late would save more, and was not built:
when a leader dies, [reads](read-check.md) depend on a majority having its last entry.

**3. Protocol buffers copied every entry twice.** Appends and their answers are now encoded and decoded directly, to the same format, and
`FuzzRaftWire` compares that with the library. For a 6.5 KB entry, 9.5 µs and 14 allocations became 0.76 µs and 3 (`-bench RaftWire`).

**4. A collector's batch met many ranges.** Meter numbers say nothing about place, so a batch lands on every part of its feeder, and a small
cluster cut its feeders several times. Cuts for size now fall between feeders until one is huge. With 27 ranges instead of 40, two
seeds gave 0.98 and 0.84 million against 0.80 and 0.69, and as line protocol 0.40 and 0.36 against 0.25 and 0.29.

**5. Lines were parsed as if each were new.** An accepted line is now kept as a *shape*, and later lines need only their ids and numbers read.
That took 220 ns a line to 65 to 95. Lines that never repeat a shape took 350. The parser without shapes is the twin in `FuzzParse`.

**6. Scattered pieces chased pointers.** Following each series to its usual successor waits for one cache miss after another when ids are far apart, as they are once
history has been loaded before live readings. Such steps now go through the hash table, whose misses overlap. With 300,000 meters scattered over
50 ranges: never 0.44 and 0.50; beyond twice the piece's length 0.45 and 0.50; **beyond eight times** 0.55 to 0.65.

## First contact and a young cluster

Four million meters at 400,000 points a second kept three to four cores busy for most of a minute, where their points should take a tenth of one.

- **The log asked for flushes that cost far more than they freed.** A range with 1 MB in the oldest log file was told to flush, though it
  held two points a series. Its trim left more waste, and so the next range was told. Now a range flushes for this only with 256 bytes of log a
  series, or for a full disk. From 40 to 55 s after loading, 3.0 cores became 1.5, and the p99 of writes went from 65 to 12 ms.
- **The halves of a split now copy their parent's series.** For a million in random order (`-bench FirstContact`), in µs a series: the split 0 → 0.18, the
  leader's search for new meters 4.1 → 0.03, the next reading 1.1 → 0.11. The copy holds up the loop, so a half of over about a million still starts empty.
  Letting large halves share one table stalled nothing, but a node kept 4.5 million rows for 2.4 million series, and flushes walked them all. That was dropped.
- **Loading itself did not get measurably cheaper**: 21 and 24 CPU-seconds for 4 million meters, against 26 and 22. It is three series and three directory
  entries a meter, each about 1 µs to add and 0.5 to flush, nearly all in cache misses. A load in key order also goes through one range at a time.
- The balancer then made 50 splits and 66 new keepers in 40 s. Each new keeper copies its range and meets every series anew. That remains.

## Memory

Live data was a small part of a node. The rest was the collector's headroom, of up to 256 MB or half the heap, and log buffers that one burst had grown to 17 MB.
Headroom is now a second's garbage up to 32 MB or half the heap, and at least 15%. Holding a *growing* heap to 15% put 12% of a load's time into
the collector. Directory entries had stayed in the head for an hour, each as large as a live series, and now leave after 10 s.

Fleets of 1, 2 and 4 million meters, 45 s after loading, took 650, 1,250 and 2,280 MB of anonymous memory on five nodes. With three keepers that is
**about 180 bytes a live series**, its last few points included, or 216 by peak size with mapped files. The changes did not move this: 4 million meters took
2,170 MB before them. What they cut is the memory of a small, busy cluster, as the next table shows.

## Results

A quiet 32-core machine, two threads a node, three runs each in turn, 6182583 → 28dc51a. The second has other work in it too. Write phases were 1.5 to 4 s.

| `meterlab bench --saturate` | M points a CPU-second | writes a second | memory, MB |
|---|---|---|---|
| line protocol, 30,000 meters, 16 writers of 1,000 | 0.23-0.28 → 0.44-0.51 | 1,420-1,650 → **1,180-1,260** | 1,080-1,250 → 400-430 |
| Go client, the same, 64 writers | 0.53-0.84 → 1.23-1.56 | 2,820-3,820 → 3,300-4,100 | 1,010-1,430 → 450-480 |
| Go client, 300,000 meters, 64 writers of 5,000 | 1.20-1.34 → 1.85-1.94 | 1,420-1,610 → 1,650-1,800 | 2,310-2,510 → 920-1,020 |
| the same fleet scattered, 64 writers of 1,000 | 0.34-0.42 → 0.43-0.55 | 1,720-2,160 → 1,670-2,020 | 1,290-1,680 → 580-640 |

Sixteen nodes loaded 6 million meters in 7.1 to 7.8 s, down from 8.8 to 9.6. In the next 4 s the p99 of writes was **worse**: 480 to 1,170 ms against 120 to 520.
We did not find out why. The copy at a split, and a balancer that has had less time, are the suspects.

Beside VictoriaMetrics 1.150 on six shared cores, seeds 1 to 3 (a8f8337), in million points a CPU-second:

| line protocol | Meterline | peer | ratio |
|---|---|---|---|
| 30,000 meters, 16 writers of 1,000, 2 s | 0.54, 0.46, 0.47 | 0.85, 0.70, 0.56 | 0.63 to 0.84 |
| 300,000 meters, 64 writers of 5,000, 4 s | 1.63, 1.27, 1.22 | 0.57, 0.55, 0.56 | 2.2 to 2.8 |
| the same for 25 s, one run | 1.27 | 0.51 | 2.5 |

So twice the peer is met for large batches and missed for small ones, and 4 million is missed. The Go client wrote 2.2 million over those 25 s, which took in
190 million points. A short run does not measure first contact, since the history has made every series. It does hold splits, seat moves and merges of that history,
and no merge of its own points. Neither is a steady state, as the store grows many times over. At 400,000 points a second, below saturation, fixed costs rule: 0.26 million, against 0.12 before.

## What stands in the way

Shares of the samples, near the end of this work. The middle column is from before step 4.

| | line protocol, 16 writers of 1,000 | Go client, 64 of 1,000 | Go client, 64 of 5,000, a million meters |
|---|---|---|---|
| ns a point | 2,650 | 1,220 | 350 |
| store: validate, new meters, apply, flush, compaction | 17% | 39% | 54% |
| Raft, the retry table and the loop | 15% | 20% | 12% |
| log writes and syncs | 7% | 8% | 10% |
| peer messages | 9% | 8% | 9% |
| write calls, on both sides if from a gateway | 16% | 12% | 5% |
| HTTP, parsing, sorting and encoding | 16% | | |
| Go's scheduler, monitor thread and collector | 20% | 13% | 9% |

The last column had no flush in it, and its store alone takes 190 of the 250 ns allowed. The first is flat, and there the store and the gateway's
text together take more than the whole of the aim. Next would be to send writes over one connection to each node, as small scans go, for perhaps a tenth.

Two guesses were wrong. Telling Go's scheduler that a sync will block, so that its monitor thread can sleep, changed nothing (0.49 and 0.52 million against
0.50 and 0.53). Nor did asking for huge pages for the heap (0.87 and 1.20 against 1.00 and 1.34), though we did not confirm that the kernel gave them.
