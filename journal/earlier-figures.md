# Figures of earlier releases

These were measured at the commits that they name. Writes, reads and the bearing of floods have all changed since, so they show how the system behaved then, and how to measure it.
The machines and settings are those of [performance](figures-before-version-6.md#performance), and on separate machines of [scaling](figures-before-version-6.md#scaling), which defines `$fleet`.

## Writes and totals beside the peer

At 72318e8, by the method of [run A](#server-cpu-beside-an-untuned-peer) and [run C](#waits-and-formats-beside-an-untuned-peer).

| measure | run | Meterline | peer | ratio | target | met |
|---|---|---|---|---|---|---|
| Go client writes, batches of 1,000, million points a CPU-second | A | 1.2 to 1.3 | | | 4 million | [no](write-costs.md#what-stands-in-the-way) |
| Go client writes, batches of 5,000 | E | 1.7 to 2.0 | | | 4 million | [no](write-costs.md#what-stands-in-the-way) |
| Line protocol writes, batches of 1,000 | D | 0.44 to 0.49 | 0.65 to 0.70 | 0.68 to 0.71 | 2 | [no](text-in-and-out.md#small-batches) |
| Line protocol writes, batches of 5,000 | E | 0.98 to 1.08 | 0.41 to 0.52 | 2.07 to 2.4 | 2 | yes |
| Server CPU, a feeder's total by minute, ms | C | about 10, extrapolated | 33 to 42 | about 4 times less | 10 | [no](figures.md#what-it-costs) |

```sh
WRITES="--saturate --mix meter-1h --duration 3s --warmup 500ms --fleet-history 5m --settle 2s
  --long-meters 1 --long-days 1 --past-feeders 1 --past-hours 1"
meterlab bench $WRITES --meters 30000 --workers 16 --write-via line                          # D
meterlab bench $WRITES --meters 300000 --workers 64 --batch 5000                             # E, and with --write-via line
```

- The write phases are too short to include most compaction. Run D's 16 writers saved 1.2 million points a second, against the peer's 4.4 to 4.8.
- Line protocol in batches of 5,000 once gave 1.94 at 08048ab. As CSV over HTTP, the total cost 8.8 to 10.5 times less than the peer's.

At b723408, beside queries of [old data](#old-data):

| measure | target | result | met |
|---|---|---|---|
| Beside 30 of each a second, cold against warm | twice the usual wait | Writes 3.3 to 3.6 ms against 3.0 to 4.2; a meter's last hour 1.1 to 1.4 against 1.0 to 1.3 | yes |

## The other targets

| measure | target | result | met | commit and method |
|---|---|---|---|---|
| Median wait over the plain-Go floor | at most 1.5 times | Meter 2.3 to 2.4 times; feeder 2.0 to 6.4, against a floor of one fixed size | [no](idle-waits.md#what-stands-in-the-way) | 72318e8; run B, beside `experiments/floor` |
| Memory for a live series on a keeper | 250 bytes, plus its points | About 180 bytes with its last few points, or 216 by peak size | yes | recorded at 9795901; the slope over [1, 2 and 4 million meters](write-costs.md#memory); shared |
| Memory under queries | bounded | Five nodes peaked at 360 to 400 MB under 64 closed loops | at that load; [limits](../docs/operating/sizing.md#limits) bound the rest | 72318e8; run A |
| 40 million meters for ten minutes | p99 under 20 ms; writes under 100 ms | A fifth of it for 220 s: p99 of 7.8 to 19 ms; writes 14 ms | [no](whole-utility.md#two-things-stand-in-the-way) | 914d76d; [below](#the-whole-utility) |
| Busiest node killed, paused or slow | p99 within 3 times; no query fails; writes back in 2 s | At worst 1.0, 1.3 and 1.6 times; none failed in a fault; 1.2 s | yes, in three runs of each | 914d76d; [below](#through-a-failure) |
| CSV import | 2 million points a second | 3.7 million | yes | abb177a; before the [check for clashes](what-import-believes.md#what-it-costs); [`meterline import`](text-in-and-out.md#import) on four cores with five nodes; shared |

## Against the baseline

Run A, in turn with the `baseline` tag (c53c559) and its own driver, on the same cores and seeds.

| | `baseline` | 72318e8 | gain, by seed |
|---|---|---|---|
| Server CPU, ms: meter, one hour | 0.24 to 0.30 | 0.11 to 0.14 | 1.8 to 2.2 |
| meter, one day | 0.27 to 0.37 | 0.14 to 0.16 | 1.7 to 2.5 |
| meter, 90 days | 1.05 to 1.45 | 0.84 to 0.99 | 1.1 to 1.6 |
| feeder, last 5 minutes | 0.44 to 0.84 | 0.21 to 0.33 | 2.1 to 2.6 |
| feeder, a past hour | 0.76 to 1.41 | 0.58 to 0.99 | 1.2 to 1.5 |
| Million points written a CPU-second | 0.52 to 0.55 | 1.21 to 1.33 | 2.3 to 2.5 |
| Batches a second from those 64 writers | 3,000 to 3,240 | 2,990 to 3,040 | **0.93 to 1.01** |
| Memory of five nodes while writing, MB | 585 to 593 | 612 to 619 | **3 to 6% more** |

The last 5 minutes are asked for often enough to come from [the keeper's cache](excerpts.md), with no writes to spoil it. It does not serve single meters or past hours.
Writes [wait to share their syncs](write-costs.md), so a fixed number of writers gains no speed, but needs 2.2 to 2.5 cores in place of 5.7 to 5.9.

## Through a failure

Eight one-core nodes are offered 14,000 `outage` queries a second, and the busiest fails for 30 s (914d76d, seeds 21 to 23 in order). That is half of the 28,000
at which refusals began and the driver fell behind (72318e8), and takes five of their cores. The runs checked 1% of the answers about a feeder's live readings, and skipped the read-back.

| fault | p99 before, ms | during | worst ratio of any kind of query | slowest write, ms |
|---|---|---|---|---|
| `kill` | 27, 31, 10 | 25, 17, 10 | 1.0, 0.7, 1.0 | 84, 131, 71 |
| `pause` | 47, 15, 9.7 | 55, 14, 9.3 | 1.3, 1.1, 1.0 | 1,158, 1,212, 1,054 |
| `slow` | 20, 21, 9.9 | 31, 28, 11 | 1.6, 1.4, 1.2 | 773, 649, 391 |

![p99 in each second, with the busiest node paused from 10 to 40 s](img/latency-through-a-pause.svg)

The plot is of the worst pause, whose waits swung before the fault too. No query or write failed in the measured 42 s of any run.
One run (`slow`, seed 22) had a refusal for overload, or several, in its warm-up, where the burst starts at full rate.

```sh
meterlab bench --pin --nodes 8 --meters 100000 --long-meters 10 --mix outage --clients 4 --check-share 0.01 --settle 5s \
  --warmup 12s --burst-at -12s --rate 1400 --duration 42s --fault-at 10s --fault-for 30s --fault pause
```

## Against load

Eight one-core nodes under the `daily` mix, with [`--pin` and `--rates`](../docs/internals/benchmarking.md#capacity-and-overload) in steps of 4 s (914d76d, seeds 21 to 23).
Every query was served, and the slowest write took 38 ms.

| offered, queries a second | 4,000 | 8,000 | 12,000 | 16,000 | 20,000 |
|---|---|---|---|---|---|
| p99, ms | 17 to 19 | 19 to 21 | 18 to 23 | 27 to 42 | 28 to 37 |

![p99 against load](img/p99-against-load.svg)

Three runs that went further (72318e8) are void, since the driver used over 90% of its 24 cores. Offered 24,000, they served 21,800 to 24,000.
Offered 32,000, **two fell to 14,700 and 15,500**, and one served 27,800. No write failed. Whether the driver or [the refusals](overload.md) caused the fall is not known.

## Overload

Three runs of each [scenario](../docs/internals/benchmarking.md#overload-scenarios), each on its own eight-core machine: five nodes share two cores, and the driver has six (2b7ac6b). An overload lasts a minute.
No answer was wrong, and every read-back was whole. Failed HTTP requests were tried twice more at once. **The Go client mostly holds; HTTP does not**, and [the journal](http-under-load.md) says why.
These runs had no [lines for HTTP requests](../docs/internals/architecture.md#overload). With them, and with refusals held back, 9,000 connections on two cores were served as much as 60 were (two runs), against 1% without.

| flood | closed loops, a second | served of the peak, %, at twice capacity | at 5 times | at 10 times | p99 of refusals, ms | normal again after twice, s | leaders lost |
|---|---|---|---|---|---|---|---|
| target | | 90 | 90 | 90 | 100 | 2 | none |
| Go client: reads* | 11,700 to 14,300 | 100, 100, **3** | 87, 80, **6** | 73, 82, **8** | 34 to 74; 448 to 1,056 | 20, 1.0, never | none |
| writes | 1,400 to 2,200 | 66, 100, 100 | the disk filled | | 66 to 114 | 0.3 to 1.0 | none |
| both | 1,200 to 2,900 | 79, 100, 94 | 97, 82, 100 | 100, 52, 65 | 52 to 76 | 0.5 to 1.3 | none |
| HTTP: reads | 1,300 to 4,100 | 84, 100, 100 | **11, 6, 4*** | **6, 8, 5*** | 144 to 207 at twice; seconds beyond | 1.8 to 2.5 | **14 to 50** |
| writes | 650 to 740 | 83, 56, 63 | **69, 36, 33** | **14, 15, 10*** | 126 to 298; seconds at 10 times | 1.0 to 4.3 | **7 to 19** |
| both | 770 to 1,030 | 100, 100, 82 | **60, 38, 57** | **14, 11, 9*** | 135 to 404; seconds at 10 times | 2.0 to 5.5 | **33 to 44** |

\* The driver fell behind, and offered a fifth to four fifths of the aim. In the third run of Go client reads, the host took about two thirds of the CPU that the machine asked for, and a fifth of reads failed even at half of capacity.
Eleven more runs of those reads, with overloads of 24 s, served 85 to 100% at twice, 67 to 100% at 5 times and 43 to 100% at 10 (7e9e3eb).
After ten times of both, the Go client took 11 s, 30 s and over 30 s to be normal again.

| scenario | Go client | HTTP |
|---|---|---|
| A tenfold burst of reads; no write should fail | None failed, their p99 was 126 to 207 ms, and no leader was lost | **1,949 to 5,499 failed**, and 7 to 43 leaders were lost |
| Five times a feeder's capacity, on eight nodes with three cores; it should spread in 10 s | To 7 or 8 keepers in 3.7 to 6.3 s, with no leader lost. The nodes share their cores, so no more was served | **It never spread**, and under a quarter of capacity was served |

Beside 250 slow readers on those machines, **52 to 203 of 1,500 small HTTP reads failed**, and up to 230 writes; none did through the Go client. With a core for each node (6e113f1, three runs of 7 to 12 s):

| one user's load | others' HTTP reads, p99 in ms: alone | beside it; the target is twice | failed | the node's memory, of 8 GiB |
|---|---|---|---|---|
| 250 slow readers of 120 days | 9 to 14 | 413 to 487 | none | 1.8 to 1.9 GiB |
| 4,200 idle connections | 7 to 9 | 30 to 42 | none | 121 MiB |
| 32 queries for everything | 8 to 12 | 41 to 66 | none | 662 MiB |
| 32 summaries by the second | 9 to 25 | 61 to 71 | none | 249 MiB |
| 200 queries of 27,000 meters | 6 to 7 | 275 to 339 | none | 511 MiB |
| 15 million bad lines, 4 at once | 6 to 9 | 53 to 55 | none | 232 MiB |
| 5,000 fields with a long tag, 4 at once | 7 | 98 to 152 | none | 376 MiB |

## The whole utility

One 32-core machine does **not** hold 40 million meters, 4 million points and 20,000 `daily` queries a second together with their driver.
A fifth of that holds with no error, and its feeder queries are near 20 ms. Half of it was overloaded. Each row is one run of 16 nodes.

| meters; queries a second | commit, seed | length, s | p99, ms: meters | feeders | writes | failed | server cores | memory, GB |
|---|---|---|---|---|---|---|---|---|
| 8 million; 4,000 | 914d76d, 21 | 220 | 7.8 to 12 | 13 to 19 | 14 | none | 5.8 | 7.6 |
| 8 million; 4,000 | 08048ab, 2 | 220 | 10 to 14 | **22 to 25** | 17 | none | 6.7 | 7.5 |
| 20 million; 10,000 | 08048ab, 1 | 15 | void | void | void | 4.3% of queries, 0.7% of writes | 8.9 | 14.1 |

```sh
meterlab bench --nodes 16 --meters 8000000 --rate 4000 --fleet-history 10s --long-meters 100 --workers 32 --batch 5000 \
  --clients 16 --settle 20s --warmup 15s --duration 220s --check-share 0.02 --seed 21
```

That run read back all 291 million points, and none was wrong. The one at 20 million had four clients and no read-back.
[The journal](whole-utility.md) has every run, and the profiles.

## Many nodes

Real processes on one quiet machine, with their data in memory, one thread each and `--heartbeat 1s`. One run a column (commits 7e30e46
and d2ce7dd), taken about 200 s after a load, when 3 to 6% of nodes were still changing seats. Brackets hold the maximum.

```sh
meterlab scale --nodes 100,1000 --dir /dev/shm/scale --patience 120s --linger 100s
```

| nodes | 100 | 1,000 | target |
|---|---|---|---|
| Ready, s | 1.7 | 6.0 | 120 |
| Points, all read back correctly; ranges | 15 million; 294 | 150 million; 3,309 | |
| Heaviest node's bytes over the mean | 1.17 | 1.21 | 1.3 |
| Idle memory, MB | 29 (41) | 33 (**67**, a founder) | 50 |
| Idle messages a second; connections; CPU in ms a second | 35; 71; 15 | 39; 85; 19 | at most double |
| `status`, ms | 0.9 | 1.2 | 1,000 |
| Hops of a search with an empty cache, mean and p99 | 2.5, 3 | 2.8, 3 | |

[Scaling](figures-before-version-6.md#scaling) has the measured results and plots from 25 to 1,000 separate machines, where most targets are missed. [The tree](../docs/internals/tree.md#results) has simulated results for up to 10,000.

## The outage on 100 machines

80 servers and 20 drivers hold 4 million meters and save 400,000 points a second. `daily` at 2,000 queries a second jumps to `outage` at 20,000. Both builds ran on the same machines with the same seed.
**The burst is now served, but mostly late: the target of 99% on time is missed.** The drivers' cores are the limit. They began requests late, so the benchmark calls both runs void, and waits count from when a request was due.
No checked answer was wrong. Errors count as misses.

| | 0.1.0 | 2b7ac6b | the bare network, median driver |
|---|---|---|---|
| Calm, two steps of 20 s: p99, ms | 95, 128 | 64, 84 | 46 |
| within 25 ms, plus 50 a million points | 86%, 83% | 93%, 92% | |
| The burst's first 20 s: served; within 100 ms, plus 150 a million points | 44%; 7% | 92%; 35% | |
| Its next 20 s | 50%; 9% | all; 72% | |
| p99 of those served, ms | 2,286 | 331 | 62 |
| write p99, ms | 1,744 | 376 | |

A burst gains from [following](following.md), which has runs on quicker machines. With [the directory skipped](skipping-the-directory.md), 77% were on time in the first 20 s and 94% in the next (7e9e3eb, the same machines).
Queries that do not repeat gain nothing: offered 8,000 of `daily`, the same machines served 6,500, and one write failed.

```sh
meterlab bench $fleet --mix outage --warmup 20s --duration 100s --burst-at 40s --rates 2000,2001,2002,2003,2004 --seed 84
```

## From 25 to 200 machines

Each server has 50,000 meters and is offered 25 `daily` queries a second, its share of the utility among 800. The target is that throughput a machine stays within 80% of that at 25.
It is met by the node's own CPU at that load, and **missed** at saturation. No checked answer was wrong (commit 52c9f7d).

| machines | 25 | 100 | 200 | at 200, of that at 25 |
|---|---|---|---|---|
| At that load: the node's CPU, % | 12.4 | 12.6 | 13.6 | 91% |
| the whole machine's, with its tunnel | 33 | 37 | 43 | **77%** |
| queries within 25 ms, plus 50 ms a million points | 98.5% | 97.4% | 90.2% | |
| write p99, ms | 34 | 42 | 102 | |
| Closed loops, for each server: a meter's hour, queries a second | 198 | 148 | 129 | **65%** |
| district collectors, thousand points a second | 107 | 81 | 70 | **66%** |
| scattered collectors | 36 | 12.5 | 7.5 | **21%** |
| Offered eight times the queries: served for each server; writes that failed | 113; none | 86; none | 68; none | |

![Throughput of a server against the number of machines](img/throughput-against-machines.svg)

```sh
meterlab bench $fleet --mix daily --warmup 20s --duration 60s --rates $((25 * S)),$((50 * S)),$((100 * S)),$((200 * S))
meterlab bench $fleet --mix meter-1h --saturate --workers 24 --warmup 5s --duration 10s   # and with --collectors scattered
```

## Interfaces

At ec750d7, `go test ./internal/app/cli -run xx -bench Interfaces` on three busy cores:

| way | ns a point |
|---|---|
| `meterline write` | 170 to 240 |
| `POST /write`, 256 KiB at a time | 500 to 560 |

At 5f83fdd, `go test ./client -run '^$' -bench Write -cpu 4` on a busy machine, which leaves out the server's work:

| write of 10,000 points | time a point |
|---|---|
| One series | 97 to 103 ns |
| One reading a meter, on seven feeders | 223 to 231 ns |
| One reading a meter, unsorted, over 50 ranges | 394 to 426 ns |

Nanoseconds a point from end to end, for 90 days of one meter (772,000 points), one request at a time, on five nodes over
loopback. They span three runs of `go test ./internal/app/cli -run xx -bench Interfaces`, on three cores of an AMD EPYC that was busy with other work.

| way | ns a point |
|---|---|
| Go client, streaming | 1.9 to 3.0 |
| Go client, keeping the points | 4.7 to 7.2 |
| Arrow | 12 to 15 |
| CSV | 33 to 40 |
| JSON | 48 to 59 |

`go test ./client -run '^$' -bench Query -cpu 4` leaves out the server's work too. The figures are the range of three runs on a 32-core
AMD EPYC virtual machine that was busy with other work.

| query | median | slowest 1% | checksums and decoding alone |
|---|---|---|---|
| One meter, 90 days (770,425 points) | 1.6 to 1.9 ms | 2.2 to 2.6 ms | 0.7 to 1.1 ms |
| A feeder of 1,000 meters, one hour (357,502 points) | 1.5 to 1.9 ms | 2.2 to 2.7 ms | 0.7 to 0.8 ms |

In one store, a listing cost about 15 µs for each seek, or 0.25 µs a name where the series are short enough to step over (`go test ./internal/storage/store -run '^$' -bench Digest`, on a busy machine).

## Blocks

Nanoseconds a point for the default mix, as best / median of 12 to 16 runs. They are from one core of a shared, busy AMD EPYC
(Zen 5) virtual machine. Decoding reuses one block's buffers.

| points a block | instructions | bytes | encode | decode |
|---|---|---|---|---|
| 4,096 | AVX-512 | 0.91 | 3.5 / 5.3 | 0.66 / 1.18 |
| 4,096 | AVX2 | 0.91 | 16 / 27 | 1.02 / 1.75 |
| 4,096 | plain Go | 0.91 | 19 / 28 | 6.4 / 10.0 |
| 360 | AVX-512 | 0.97 | 8.7 / 11.7 | 1.3 / 2.0 |
| 30 | AVX-512 | 2.00 | 14 / 22 | 5.1 / 9.6 |
| 1 | AVX-512 | 15 | 96 / 162 | 66 / 99 |

## Backups

At 6c38071, before a backup read its files back. Five nodes shared three cores of a busy machine; [the commands](backup.md#size-and-speed) made the data.

| 206 million points, with no bound on the rate | seconds | nodes' CPU a point |
|---|---|---|
| The first backup | 2.5 | 29 ns |
| A backup with nothing changed, which stores 132 kB | 0.6 to 0.9 | 7 to 10 ns |
| `backup verify` | 0.9 | none |
| A restore into seven nodes | 14 | 190 ns |

With all five nodes on one saturated core, a first backup lowered the queries served by 1.8%, give or take 1.8. Its effect on the slowest queries is not established; where nodes share cores it is plain, so lower `--rate` there.

## Server CPU beside an untuned peer

The manual gave these margins until the peer was tried with `GOGC=400`, which cut them to 2 and 6. Five nodes of two threads and VictoriaMetrics 1.150 took turns on eight cores (72318e8, seeds 21 to 23).

| measure | run | Meterline | peer | ratio | target | met |
|---|---|---|---|---|---|---|
| Server CPU, meter for 90 days, ms | A | 0.84 to 0.99 | 4.0 to 4.1 | 4.1 to 4.9 times less | 4 | yes |
| Server CPU, feeder for a past hour, ms | A | 0.58 to 0.99 | 11 to 19 | 18 to 20 times less | 10 | yes |
| Server CPU, meter for one hour, ms | A | 0.113 to 0.142 | 0.127 to 0.138 | 0.96 to 1.19 times less | 2 | [no](shared-scans.md#what-stands-in-the-way) |

    meterlab bench --meters 30000 --long-meters 20 --settle 8s --saturate --duration 2s --warmup 500ms --workers 64 --check-share 0.1  # A

- **A meter's hour has become dearer since that run:** 0.14 to 0.19 ms against the peer's 0.11 to 0.12, on a shared machine (1d21e44). In turn with 0.1.0 on a quiet one, it was 0.150 to 0.159 against 0.111 to 0.120 (5bb7f97; run A, three times, with no writes or following).
  On the shared machine, with [the directory skipped](skipping-the-directory.md) it is 0.093 to 0.096.
- The margin for a meter's 90 days is thin: it [gave 3.3 to 3.9](shared-scans.md#results) at 1c33a07.

## Waits and formats beside an untuned peer

VictoriaMetrics 1.150 had its default settings, so the margins are wider than a tuned one leaves. It and five Meterline nodes of two threads
took turns on the same eight cores, with the driver on the other 24 (commit 72318e8). Cells hold the range of seeds 21 to 23, and ratios are taken seed by seed.
A target is met only if all three meet it.

| measure | run | Meterline | peer | ratio | target | met |
|---|---|---|---|---|---|---|
| Median wait, meter for 90 days, ms | B | 3.6 to 3.9 | 13 to 15 | 3.4 to 4.1 times less | 2 | yes |
| Median wait, feeder for a past hour, ms | B | 2.1 to 6.0 | 14 to 76 | 6.6 to 13 times less | 2 | yes |
| CSV, meter for 90 days, queries a second | C | 162 to 214 | 5.1 to 6.3 | 32 to 35 | 3 | yes |
| CSV, feeder for a past hour | C | 177 to 212 | 10 to 14 | 15 to 18 | 3 | yes |
| JSON, meter for 90 days | F | 113 to 123 | 22 to 27 | 4.6 to 5.1 | 3 | yes |
| JSON, feeder for a past hour | F | 173 to 226 | 80 to 85 | 2.2 to 2.7 | 3 | [no](text-in-and-out.md#beside-the-peer) |
| The same, both with gzip | F | 162 to 179 | 52 to 62 | 2.8 to 3.4 | 3 | in one round of three |
| Bytes a point a copy, by each store's count | B | 1.07 to 1.11, lossless | 1.23 to 1.28 | 0.86 to 0.87 | at most 1 | yes, on the mixed fleet |
| Server CPU, 90 days summarized by hour, ms | C | 0.71 to 0.85 | 16 to 19 | 20.0 to 22 times less | 20 | yes, with [no margin](summaries.md#beside-the-peer) |
| Arrow, either query, queries a second | F | 535 to 1,009 | | 0.14 to 0.20 of the Go client | a third | [no](compressing-answers.md#what-stands-in-the-way) |

```sh
DATA="--meters 30000 --long-meters 20 --settle 8s"
meterlab bench $DATA --mix headline --rate 50 --collectors none --duration 6s --warmup 1s    # B
meterlab formats --rounds 1 --duration 1s --settle 6s --fleet-history 1m --workers 16        # C
```

[`meterlab ops`](../docs/internals/benchmarking.md#one-operation-at-a-time) measures what that commit's `formats` did.
Run F is three rounds of C, of 500 ms, at 6e113f1 with seed 31 and VictoriaMetrics 1.151.
Add `--seed N`, and `--peer PROGRAM` for the peer. `--binary` and `--peer` named scripts that start each store under `taskset`, and `bench` had
`--final-check=false`. It saw no error or wrong answer. Run C neither parses nor checks answers over HTTP.

- Sizes are taken soon after loading. With logs, a copy then takes 1.30 to 1.37 bytes a point of disk, against the peer's 1.23 to 1.29.
  On a clean grid [the peer is smaller](summaries.md#stored-hours).
- The summary is through the Go client. As CSV over HTTP it costs 6.3 to 7.4 times less than the peer's.

## Old data

Six two-thread nodes hold 160 days of two feeders of about 1,000 meters, in 28 ranges, and no query repeats. *Cold* means that every file left the page cache just before; the
machine's host may still have cached it. Waits are medians through the Go client, over three runs (b723408). The peer is VictoriaMetrics 1.151, with all 32 cores and its own caches warm.

| measure | target | result | met |
|---|---|---|---|
| A cold old hour of a feeder: bytes from disk; sent | 5 times the answer; twice | 1.2 times; 1.1. From half past, 2.3 and 2.3 | on the hour; not quite on the wire otherwise |
| Its wait | 3 times a cold hour of today | 5.0 to 5.2 ms, against 5.1 to 6.0 | yes |
| A cold meter for 90 days | 26 ms | 6.7 to 7.3 ms | yes |
| Cold feeder hours a second | 280 | 600, with a p99 of 31 to 37 ms; 1,200 with one of 0.4 to 0.7 s | yes, but CPU is the limit |
| The peer's cold wait: feeder; meter | at least twice ours | 184 to 222 ms; 33 to 39 ms | yes: 36 times or more; 4.6 or more |
| A feeder's hour under 180 unflushed hours | 3 times the usual 1.7 ms | 2.3 ms more than with none, in the store alone | by inference only |

```sh
for step in load cold beside capacity; do experiments/old-data/cluster.sh /tmp/aged $step; done   # add --peer PROGRAM, in another folder
go run ./experiments/old-data; go test ./internal/storage/store -run '^$' -bench ScanBacklog              # the first and last rows
```

**On separate machines,** six of two cores held 95 days on disks capped at 3,000 operations and 125 MB a second, with their files evicted each second. One run each, with round trips of 3 ms or more.

| | Meterline | the peer, on one machine of eight cores |
|---|---|---|
| A feeder's old hour; a meter's 90 days, at one a second | 20 ms; 24 ms | 948 ms; 171 ms (its driver ran 16 ms late) |
| Feeder hours a second | 600, with a p99 of 157 ms. The driver fell behind in a later step, which voids the run | |
| Meters' 90 days a second | 200 at most. **At 400 [nearly all queries and writes failed](old-data.md#not-mended)** | |

While a range's best keeper is down, one kind of query takes five times the disk. [The journal](old-data.md) has each layout.

## Balancing

`meterlab balance SCENARIO --after 60s --seed N`: 24 processes in 3 zones on five cores of a shared and overloaded AMD EPYC, 200,000 meters, 200,000 points and 400 queries a second; a hot spot
adds as many points again. A node's fixed costs were over half of its CPU, which flatters the ratios. CPU is process time over 10 s. Each cell has
a figure for each seed. The target is 1.5 within 60 s. No request failed.

| scenario | busiest CPU over the median: first 10 s | 50 to 60 s | met | most bytes over the mean, at 60 s | seats moved from 50 to 60 s |
|---|---|---|---|---|---|
| `new-cluster` | 6.66 | 1.10 | by 30 s | 1.15 | 2 |
| `new-meters` | 2.36 | 1.34 | by 50 s | 1.18 | 4 |
| `backlog` | 1.72, 2.00, 1.71 | **1.55**, 1.50, 1.30 | no; at the limit; by 30 s | 1.22, 1.17, 1.11 | 2, 0, 1 |
| `fast-series` | 2.62 | 1.50; the sixth busiest 1.14 | but for the tail | 1.25 | 5 |

The data grows by about 2% of itself every 10 s or faster, so these clusters are never at rest; the model below is, and then makes almost no move.
Bytes are `kept_bytes`. Segment files alone, which leave out unflushed points, were at 1.13 to 1.27 at 60 s.

Smaller runs, one each, with 50,000 meters:

| scenario | nodes | result |
|---|---|---|
| `join` | 12 | The new node had 73% of the mean bytes after 10 s, and 83% after 20 s. Then no seat moved. |
| `reboot`, `pause` | 9, 12 | No seat moved and no history was copied. |
| `lose-zone` | 12 | No request failed, the history read back whole, and every range had three copies within 10 s, of which it waited 5. |

With default settings, 12 nodes given 200,000 live meters and 90 days for 200 (`meterlab bench`) had 107 ranges.
