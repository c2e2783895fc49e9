# Old data: three keepers, three orders

**The problem.** Every figure had been for fresh data in memory, and a real machine caches a few weeks of a year. In 0.1.0 an old hour of 1,000 meters,
0.32 MB, took 18 to 26 MB from the disk in 2,700 faults. Each fault held one of Go's two threads, so 30 such queries a second took writes from 3 ms to 150.
[Earlier figures](earlier-figures.md#old-data) has the results.

## The roofline

A series' hour is about 330 bytes. On a disk of 3,000 operations and 125 MB a second, an operation is worth 42 KB. So a feeder's hour needs 2.6 ms
of the disk and a meter's 90 days 5.7, if each is contiguous. In tiles of H hours the feeder reads H times its bytes, 2.6 H ms, and the meter makes 2,160 / H reads,
720 / H ms. The product is 1,870 whatever H is, against 15 for the two floors. Tiles of a few meters, which the meter reads whole, give the same product.
**So any one layout is 11 times off the floors, as a geometric mean.** But there are three copies anyway, and they need not be alike.

## The layouts

`go run ./experiments/old-data`: the store alone, 1,000 meters for 100 days, means of 15 cold queries. Reads and bytes are counted. *Capped* is computed from them
for that disk. Times are medians on a busy machine. Each layout is a setting of the same code, so the losers still run.

| | by series (0.1.0) | tiles of 12 h | 6 h | 3 h | by time (1 h) |
|---|---|---|---|---|---|
| Feeder's old hour: reads; MB | 1,045; 16.4 | 32; 3.8 | 18; 1.9 | 9; 1.0 | 5; 0.38 |
| capped; cold; warm, ms | 349; 60; 17 | 31; 16; 9.2 | 15; 12; 8.4 | 8.1; 9.6; 7.1 | **3.1; 1.0; 0.17** |
| Meter's 90 days: reads; MB | 95; 1.4 | 247; 4.4 | 424; 6.7 | 786; 12 | 2,027; 33 |
| capped; cold; warm, ms | **32; 5.1; 0.45** | 82; 11; 1.3 | 141; 17; 1.9 | 262; 33; 4.2 | 676; 81; 12 |
| Bytes a point | 0.924 | 0.892 | 0.896 | 0.924 | 1.012 |
| Loading: times written; CPU, ns a point | 3.9; 53 | 4.0; 56 | 4.0; 55 | 3.9; 49 | 3.8; 41 |
| Source of a repair: MB a second capped; CPU | 125; 4.3 | 125; 3.6 | 120; 5.0 | 117; 9.5 | 104; 18 |
| Repaired from one by series: times written; CPU | 2.0; 8.7 | 2.0; 12 | 2.0; 16 | 2.0; 18 | 1.9; 17 |

Tiles have no stored hours, which is why some are smaller. Three-hour tiles alone would meet the feeder's targets, and make the meter eight times dearer.
**Shipped: one keeper by series, one by time, and one in tiles of 6 h,** for 2% more disk. Losing a keeper costs one kind of query five times the disk; with
two keepers by series it would cost the feeder 110 times. Both orders on every keeper would double the disks, which set the fleet's size, and was not built.

The feeder is at 1.2 times its floor. The meter is at 5.6 times, because some 30 hourly files of the last day take two reads each. Those are in memory on a real machine.

An order is a field of the descriptor, since one derived from the keepers' names would have the survivors rewrite everything when one is replaced.
The root lists every cell, so a tiled read has no second round. That is 0.12% of the data in memory, and up to 0.43% in small ranges.

## What each change gains by itself

| change | before | after | where |
|---|---|---|---|
| Reads issued together, and awaited in a system call: cold meter; feeder, ms | 33; 90 | 7.9; 37 | One run, busy machine |
| The orders: cold feeder, ms | 23 to 25 | 5.0 to 5.2 | Quiet machine, three runs |
| The same: warm feeder | 14 to 16 | 4.7 to 6.2 | |
| The same: loading, million points a second | 18.5 | 19.6 | One run |
| The same: feeder hours a second on capped disks | 10, and collapse at 20 | 600 | Separate machines |
| Cutting long blocks to the window: MB sent | 3.1 | 0.36 | It costs 7 ms or more of CPU, but only off the best keeper |
| Shortcuts in the head: a feeder's hour among 180, ms | 28 | 2.4 | The store alone; 0.14 with no backlog |
| Tables of names: cold listing of 1,000 meters, MB; ms | 303; 973 | 35; 231 | Busy machine |

The listing was the worst gap among 21 kinds of query over HTTP. The next are not mended: a total reads five times its window as margins (70 MB for a feeder's day),
and the first search for last readings walks all history (95 MB).

## Wrong guesses

- **That overflow should go to the second-best keeper.** It did at first, by the count of open scans, and so did hedges. On capped disks 100 meters a second then
  stopped the whole cluster, writes too: each spilled query cost five to twenty times as much. With neither, 200 a second are served. A dearer keeper is now asked only when the best is silent or fails.
- **That a gate in front of the disk would end that collapse.** By itself it changed nothing. It stays, since it bounds the threads in system calls.
- **That orders could be inherited through splits.** One node of six had over half of the copies by series. Small ranges now deal them anew.

## Not mended

**Past the disks' capacity the cluster still collapses.** At 400 cold meters a second on capped disks nearly all queries and writes failed, and went on failing for some 15 s after the load fell.
No answer was wrong. The cause is not known. The test evicts every file each second, so once waits near a second, pages may leave between their fetch and their use, and faults hold the threads again.
[A cause in the client](bugs/old-queries-spill-to-dearer-keepers.md) has since been found and mended.

**A warm meter costs the store more.** Its 90 days take 0.32 to 0.35 ms against 0.20 to 0.25 in 0.1.0, and its last hour 4.8 µs against 2.2 (`-bench ScanFiles`, two runs in turn on a busy machine).
The likely cause is the system call that asks whether each stretch is in memory. A feeder's hour is unchanged. Remembering the answers for a moment was not tried.

After a keeper moves, its order is slow until its files have been rewritten: an extrapolated two minutes for 2 GiB. Extra keepers for a hot range do not share its old data's reads.
