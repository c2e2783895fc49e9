# The whole utility on one machine

The target is 40 million meters, 4 million points and 20,000 `daily` queries a second on 16 nodes for ten minutes, with every kind's p99 under 20 ms
and that of writes under 100 ms. **It is missed.** A fifth of the load ran for 220 s with no error, and a p99 of up to 25 ms; on later code and another seed, 19 ms.

## Every run

Nodes and driver shared one 32-core AMD EPYC virtual machine that ran nothing else. Queries and writes are in proportion to the meters.
[The summary](earlier-figures.md#the-whole-utility) has the command. These are single runs, with four clients and seed 1 unless the row says otherwise.
The driver's CPU time includes loading and warm-up, and in the long run the read-back.

| commit | million meters | settle, warm-up, length, s | server cores | driver, CPU-s | its lateness at p99, ms | result |
|---|---|---|---|---|---|---|
| 1d42381 | 10 | 10, 20, 20 | 8.1 | 421 | 88 | Void, with refusals. The host held its cores back for 330 s in all. |
| 1d42381 | 20 | 10, 20, 20 | 10.5 | 591 | 83 | Void, with refusals |
| 1d42381 | 40 | 10, 20, 20 | | | 1,700 at the median | Void. The driver dropped 204,698 requests, and first writes were refused. |
| 08048ab | 4 | 20, 15, 25 | 4.0 | 187 | 1.9 | No error; worst kind's p99 21.9 ms |
| 08048ab | 6 | 20, 15, 25 | 5.1 | 213 | 1.9 | No error; 18.8 ms |
| 08048ab | 8 | 20, 15, 25 | 6.8 | 289 | 2.5 | No error; 24.2 ms. The host held its cores back for 36 s. |
| 08048ab | 8, `GOGC=1000` for the driver | 20, 15, 25 | 6.9 | 257 | 1.8 | No error; 22.5 ms |
| 08048ab | 8, 16 clients | 20, 15, 25 | 6.2 | 268 | 2.4 | No error; 24.3 ms |
| 08048ab | 8, 16 clients, seed 2 | 20, 15, 220 | 6.7 | 2,180 | 2.5 | No error; 25.0 ms; 300 million points read back |
| 08048ab | 20, under `perf` | 10, 15, 15 | 8.9 | 565 | 1,170 | Void. 6,444 of 149,898 queries and 44 of 6,065 writes failed; the median wait was 340 ms. |
| 914d76d | 8, 16 clients, seed 21 | 20, 15, 220 | 5.8 | 1,302 | 2.1 | No error; 19.1 ms; 291 million points read back |

The limit lies between 8 and 20 million. The one run at 10 was disturbed, so it does not settle that size.

## Two things stand in the way

**Feeder queries are near 20 ms even at a tenth of the load.** Four million meters missed the bound and six million met it. The smaller fleet's
queries fell on larger feeders, of 66,000 points in five minutes against 43,000. So at these loads the p99 seems to follow the size of the answers, and
the run at six million was lucky in its feeders. Meter queries had a p99 of 8 to 16 ms, and writes 14 to 20, in every run that held.

**The driver and the client inside it need as much CPU as the servers, or more.** In the long run they averaged about 8 cores, loading and read-back included, to the servers' 6.7.
At 20 million the driver fell behind while the servers used 9 to 11. These are the largest items in 8 s of `perf record` during the run under `perf`:

| servers (43% in the kernel) | % | driver (26% in the kernel) | % |
|---|---|---|---|
| Kernel: copying from the process, `_copy_from_iter` | 6.2 | Kernel: clearing new pages | 13.3 |
| Kernel: switching tasks | 5.6 | `kernel.unpackAVX2` | 6.2 |
| Kernel: releasing spin locks | 5.5 | Collector: `tryDeferToSpanScan` | 4.7 |
| CRC-32C | 2.5 | `kernel.rampAVX2` | 3.0 |
| Kernel: clearing new pages | 2.4 | `kernel.accumulateAVX2` | 2.8 |
| `head.Cursor.cachedTail` | 2.3 | `kernel.floatsAVX2` | 2.8 |
| Kernel: copying into the page cache | 2.3 | Kernel: releasing spin locks | 2.3 |
| `block.reader.readCount` | 1.7 | Collector: `findObject` | 2.0 |
| `memmove` | 1.7 | Collector: `lfstack.pop` | 2.0 |
| Comparing bytes | 1.6 | Kernel: switching tasks | 1.8 |

The servers' profile is flat. The driver spends 22% on new pages and on those three parts of the garbage collector, and 15% in the four vector loops that decode
1.5 billion points a second. Our reading, not tested, is that lateness feeds itself: waiting requests hold buffers, the heap grows, and growing it takes the CPU
that would have answered them. The profile is of a run that was already behind, so it does not show what began that.

## What was tried

A lazier collector in the driver, and 16 clients in place of four, cut its CPU time by 11% and 7%, against a run that the host disturbed. Neither brought feeder queries under 20 ms.
Both were tried only at 8 million, where the driver was not late, so whether they raise the limit is unknown.

## A wrong guess

We first read the void runs as "the driver gives out, and the servers would hold". The second half is not shown. The servers did refuse queries, and
their cost grew by 0.55 to 0.7 cores a million meters from 4 to 8 million. That would be 24 to 30 cores at 40 million (extrapolated), or fewer if more load lets more scans share a read check.

The next steps are to put the driver on another machine, and to decode a large feeder's ranges on [several cores](idle-waits.md#what-stands-in-the-way).
