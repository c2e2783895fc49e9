# The figures of version 6

**The problem.** The manual mixed runs of eight commits, most on crowded cores, and no cluster had been timed on more history than its memory held.
So everything was measured again on a machine that ran nothing else. This entry lists every run, sets the results against the targets, and ends with [the results](#the-results) as the manual gave them.

## The runs

All were on 32 AMD EPYC cores. e91e0900 is release 0.5.0. It was built with today's `internal/lab/bench` and its own client, so no gain below is the driver's. c53c559 used its own driver.
*Withheld* is the seconds that the cores waited for their host, in a run of about a minute.

| commit | jobs | seeds | notes |
|---|---|---|---|
| 6d9e1bc8 | `calm`, in turn with e91e0900 | 6001 | Before pacing by credit. Both took 8.3 cores, with a write's median at 16 and 17 ms. So nothing else in version 6 had changed the job's cost. |
| 6d9e1bc8 | `switch` | 6001 | **Void, on 15.6 of 16 cores.** 88% of the queries of one meter or feeder were on time. 93% of the increases failed, half of the totals, and 0.6% of the rest. |
| 6d9e1bc8 | `raw`, `reduced`, `month` | 6010 to 6012 | Trials of the scripts. `raw` failed, as today's driver cannot start c53c559. `month` was cut off at 400 s, with no result. |
| c0795052 | `history.sh`: one load, `repair` and `long` three times, `backup` and `restore` once | 6101 | The third `long` began while seats were still moving, and is the worst. Stored figures have changed their version since. |
| c0795052 | `reload.sh`, on all 32 cores | | Parquet took 378 ns a point in the command and 474 on the nodes, and CSV 808 and 388. |
| f4ddcde5 | `reload.sh` three times at once; `BenchmarkRepair` three times; `BenchmarkLargeDisk` | | A restore of those 31 million points made 9.5 to 11.6 million a second. Each copy was timed for 2.5 s, and so not compared with its source. |
| f4ddcde5 | `pause` | 6021 | The slowest query took 111 ms, and 98 just before the pause. |
| f4ddcde5 | `switch` | 6001 | 89% of those were on time. **93% of the increases failed,** 55% of the totals, and 0.4% of the rest. |
| dcf46460 | `calm` and `outage`, in turn with e91e0900 and c53c559 | 6201 to 6203 | See below. The code differs from 9bf04bf0's only in how exchanges are read. |
| dcf46460 | `raw`, `reduced` | 6210 to 6212 | `raw` failed again, for the same reason. So c53c559 has only the main job. |
| 9bf04bf0 | `raw`; `writes`; `headline` and `import` | 6210 to 6212; 6220 to 6222; 6240 to 6242 | Three seeds at once, on ten cores each. One `headline` of the peer was void. The median wait for a meter's 90 days was 3.8 to 4.1 ms, and the peer's 12 to 13. Importing 7.2 million rows took 1.7 to 1.9 s, e91e0900 1.9 to 2.3, and the peer 1.2 to 1.4. |
| 9bf04bf0 | `month` three times at once; `compare.py` three times; `measure.py` for unique ids and both feeders, beside e91e0900 | | `targets.py` was not yet in this commit, and did not run. |
| 9bf04bf0 | `pause` | 6231 to 6233 | 93, 60 and 72 ms |
| 9bf04bf0 | `switch --rate 200`, in turn with e91e0900 | 6251, 6252 | We lowered the rate after the two runs above. 9.7 and 9.4 server cores against 14.2 and 13.3, and 4.2 and 4.0 in the driver against 11.7 and 13.5. Both of e91e0900's were void. See [below](#totals-that-the-checker-rejected). |

| by seed | dcf46460 | e91e0900 | c53c559 |
|---|---|---|---|
| `calm`: withheld | **380**, 88, 49 | 61, 39, 244 | 278, 8, 179 |
| Server cores | 5.4, 5.7, 4.7 | 8.4, 7.6, 8.1 | 13.4, 13.7, 14.6 |
| A write's median, ms | 92, 54, 49 | 23, 15, 32 | failed, 109, failed |
| Queries that failed | none | none | all, none, 90% |
| `outage`: withheld | 87, 28, 41 | 75, 65, 40 | 58, 126, 69 |
| Server cores | 6.1, 6.0, 6.6 | 8.7, 8.9, 9.3 | 14.4, 11.2, 14.4 |
| The driver's cores | 6.5, 6.9, 6.8 | 8.5, 9.1, 9.0 | |
| On time, % | 96.9, 99.7, 99.66 | 94.26, 99.57, 96.45 | 76 to 89% failed |
| The driver's p99 lateness, ms; over 10 is void | 38, 4, 7 | 31, 11, 20 | 85, 2,318, 78 |

**One regression:** a scattered write's median is two to three times what it was. [Pacing](pacing.md) bought a third of the CPU with it, and had expected 9 ms for a fifth.
In closed loops, scattered batches of 1,000 also cost 3 to 19% more than in e91e0900, seed by seed, and district ones 13 to 20% less.

## Totals that the checker rejected

With seed 6251 the checker called 4 of 728 `outage-total-10m` wrong, and 8 of e91e0900's. With seed 6252 it called none wrong. The script had dropped the messages.
Three more runs of that seed, at befa5469, had none, but the readings depend on the time of day. So we loaded four stores with `--start` near the two failures, and ran on each, two at a time, which made them void.

| the history ends, and the meters switch, at | totals rejected | feeder 94's total for that minute | the checker's |
|---|---|---|---|
| 09:17:50 on 2027-01-10 | 5 | 219.2 | 204.3 |
| 09:18:50 | 6 | 251.6 | 235.7 |
| 09:18:00; 09:19:00 | none | | |

**Each message that we saw is about the minute of the switch, and the store's figure is 7% higher.** That minute is judged only if it ends within the run, so most runs never look at it.
**We took the checker to be wrong.** A total sees only its own feeder, so the last reading of a meter that leaves holds for 2.5 intervals there, in 0.5.0 too. The checker ended it at the meter's next reading on any feeder.
Feeder 94 lost 352 meters. Added up from the generator by the manual's rule, those two minutes are 219.0 and 251.7, and by the checker's 204.0 and 235.7. It was given the manual's rule, and the four runs were not repeated.
**That was the wrong side to change:** those meters counted on two feeders. [The store now agrees with the checker's first rule](bugs/a-switched-meter-counted-on-both-feeders.md).

## Loss and cost, from the runs on history

In the three repairs, five or six nodes copied 2,321, 2,348 and 2,414 MB in about 18, 10 and 10 s. That is 26 to 40 MB/s each, or 0.4 to 0.6 of the throttle, since the last node to finish sets the time.
Unthrottled copies were at least three times as fast as the throttle, so it is the limit. [Sizing](../docs/operating/sizing.md#the-chance-of-loss) takes the slowest: 600 GB over 11 nodes at 26 MB/s is 35 minutes.
With 60 disks lost a day, some range loses its history once in 18 years. By the same formula e91e0900 had [2 years](repair.md#the-chance-of-loss). The repairs measured are 250 times smaller than that one.

| thousands of dollars a month, at five years | disks, 60% full | one backup | cores | all |
|---|---|---|---|---|
| 3,000 machines of 2 cores | 237 | 12 | 210 | 459 |
| 150 of 8 | 237 | 12 | 42 | 291 |

That is 6.3 × 10¹⁴ points, at the measured 0.94 bytes in each of three copies and 0.86 in a backup. The prices are assumed. Without rollups or a cold tier, nothing has made the disks cheaper.

**A restore is no cheaper than before.** It took 479 ns a point on the nodes, as e91e0900's did. It is five times as fast only because it uses 13 cores. Writing blocks without decoding them is [not built](backup.md).

## The targets

A target is met only if every run meets it. Linked results are from their own entries, and were not measured again here.

| | measure | target | result | |
|---|---|---|---|---|
| An outage | CPU of a total or an increase after a switch, against none | 2 | 0.9 to 2.0 for ten minutes, and 1.7 to 2.1 for a day; e91e0900 had 1.4 to 13. One run. [Other selections](switched-meters.md#measured) reach 5. | missed |
| | The slowest query beside a switched backlog | 2 times, and none fails | [Its entry](turns-by-time.md#what-it-gains) | met |
| | The whole burst on 16 servers: the first 10 s; after | 95%; 99.9% | [10%; 9%](where-the-time-goes.md#on-16-servers-again) | missed |
| | With the switch, while two servers die | 99% | 58 to 71%, at a twentieth of the rate | missed |
| | The client's CPU in the burst | 0.5 | 0.76, with the driver's own; 0.30 to 0.36 with the switch | missed |
| | `daily` into pyarrow: CPU; 20,000 a second on time | 0.4; 99% | 0.57 to 0.62; not measured | missed |
| | Against the peer: 90 days; a feeder's hour; its increase | 0.5; 0.1; 0.5 | 0.21 to 0.56; 0.10 to 0.16; 1.2 to 1.7. The first is better than it was only because the peer did worse here. | missed |
| | The slowest query beside a paused node | 100 ms | 60, 72, 93 and 111 | missed in one run of four |
| A large fleet | A write's p99 on 96 processes; with 2% new meters | 0.15; 0.45 s | [0.07; 0.28](pacing.md#results) | met |
| | Light scattered writes' CPU, against district batches' | 2 | [2.0 to 2.1](pacing.md#results) | missed |
| | Job `calm`: server cores; a write's median | 0.65; 30 ms | 0.58, 0.64 and 0.75; 49 to 92 | missed |
| | A cold start on 20 nodes | 12 s; 60 s of CPU | [9 to 10; 32 to 35](presplitting.md) | met |
| | 1,000 machines: 40 million new meters | no backlog after 60 s | That size was refused. [It failed on 484.](where-the-time-goes.md#on-484-one-core-servers) | not measured |
| | There, a write's p99, and queries on time through churn | 0.8 s; 99.9% | A modelled p99 of [1.2 to 1.6 s](pacing.md#results) | not measured |
| | There, the worst 5 s after seven deaths | 90% | [Modelled](pacing.md#slack): all with 4.5 ranges a node, and 14% with eight | not measured |
| | There, hops and the busiest node's searches | reported | On 484: 3 hops, or once 6; four times the median's | not measured |
| | 3,000 modelled servers under a sudden load | under 50 failed tries | | not measured |
| History | Repair of a five-year range, from any order | 100 MB/s | 197 to 549 | met |
| | 1,000 meters' year by day, as a total | 200 MB; 3 s | 410 to 520 MB; 6 to 8 s, scaled from 400 meters on a cluster. [The cause](stored-figures.md#measured) | missed |
| | Their first `latest` | 10 MB | 22 to 28, likewise | missed |
| | 20 TB: tables; ready | 2 GB; 60 s | 1.0 GB; 8.8 s, of linked files with a warm cache | met |
| | Restoring one range | 50 million points/s | 27 million, for one feeder in 29 ranges | missed |
| | A day's backup: share read back | 5% | One in 30 took 4.1% of the CPU of reading all | met |
| | Loading Parquet | 250 ns | 840 to 990 | missed |
| | A raw point that has been rolled up | 0.12 bytes | [Not built](rollups.md) | missed |
| SQL | The seven jobs, against DuckDB | 0.5, and none over 1 | One is under 0.5, four under 1, and two 1.4 to 2.0. [The profiles](columns-in-sql.md#where-the-misses-go) | missed |
| | Filters and groups | 30 million rows/s | [21 to 41](columns-in-sql.md), on busy cores | missed |
| | PostgreSQL's wire against CSV | 1.5 | 0.94 for loads and 1.52 for registers, likewise | missed |
| | One transformer's day | 20 ms | 15.5, likewise | met |
| | The bill's bytes | 2% | 6.0% | missed |

## The results

The method is [today's](../docs/reference/performance.md), and that page still has the runs on years of history.

### The main job

Six nodes on 16 cores hold a tenth of a utility: 4 million meters, written as scattered lines in batches of 5,000. One Go client asks from the other 16 cores.
Commit dcf46460 took turns with release 0.5.0, on new seeds, with the same driver and each one's own client. The host withheld 1 to 16% of the cores' time.
A query is *on time* within 100 ms, plus 150 for each million points. A run is *void* if the driver fell behind.

**Calm** is 2,000 `daily` queries a second for 15 s (job `calm`). No call failed, every answer was checked, and every point was read back.

| p99, ms | 0.6.0 | in its third run, which was void | 0.5.0 |
|---|---|---|---|
| A meter's hour | 10 to 20 | 221 | 11 to 34 |
| Its day | 10 to 18 | 118 | 10 to 33 |
| Its 90 days | 17 to 27 | 156 | 17 to 51 |
| A feeder's five minutes | 25 to 36 | 229 | 25 to 43 |
| Its past hour | 11 to 22 | 209 | 15 to 46 |
| A write | 73 to 100 | 314 | 27 to 151 |
| A write's median | **49 to 54** | 92 | 15 to 32 |
| Server cores | 4.7 to 5.7 | 5.4 | 7.6 to 8.4 |

**The burst** is the first 15 s of an outage that strikes 80,000 meters, with 20,000 queries a second (job `outage`). No call failed. A tenth of the answers about a feeder's live readings were checked, and all others.

| p99, ms | 0.6.0 | in its third run, which was void | 0.5.0, all three void |
|---|---|---|---|
| A stricken meter's 15 minutes | 49 to 67 | 152 | 89 to 365 |
| A stricken feeder's five minutes | 49 to 55 | 141 | 75 to 271 |
| Its hour | 56 to 64 | 141 | 82 to 295 |
| Any meter's hour | 46 to 63 | 141 | 88 to 330 |
| Its day | 15 to 22 | 74 | 36 to 75 |
| Its 90 days | 28 to 30 | 96 | 54 to 78 |
| Any feeder's five minutes | 44 to 57 | 143 | 81 to 291 |
| Its past hour | 51 to 66 | 137 | 88 to 357 |
| A live write | 85 to 108 | 165 | 123 to 161 |
| Queries on time | 99.7% | 96.9% | 94.3 to 99.6% |
| Server cores | 6.0 to 6.6 | 6.1 | 8.7 to 9.3 |
| The driver's cores, with its client | 6.8 to 6.9 | 6.5 | 8.5 to 9.1 |

The first complete version, c53c559, took the same turns with its own driver. Its one sound calm run had p99s of 164 to 214 ms, on 13.7 cores. In its other five runs most queries failed.

The slowest query beside a paused node took 60 to 93 ms at commit 9bf04bf0, and **111** in an earlier run (job `pause`).

### Beside the peer

The peer is one-node VictoriaMetrics 1.151, with `GOGC=400` and its cache of answers off. It neither replicates nor syncs before it acknowledges.
It took turns with five nodes of each release, on ten cores that the driver shared. Closed loops ran for 1.5 s for a query and 3 s for a write, which leaves out most compaction.
A sample of the answers was checked, and no call failed. Ratios are taken seed by seed. The commit is 9bf04bf0, and dcf46460 for job `reduced`.

| server CPU for a query, ms (job `raw`) | 0.6.0 | 0.5.0 | peer | against the peer |
|---|---|---|---|---|
| A meter's 90 days: the Go client, against the native export | 1.4 to 1.5 | 1.3 to 1.5 | 2.5 to 7.1 | 0.21 to **0.56** |
| as Arrow, against the same | 13 to 14 | 14 to 15 | | **1.9 to 5.8** |
| as CSV | 44 to 52 | 45 to 51 | | |
| as JSON | 73 to 75 | 62 to 77 | 222 to 307 | 0.25 to 0.33 |
| A feeder's past hour: the Go client | 0.9 to 1.0 | 0.8 to 1.0 | 5.7 to 9.3 | 0.10 to **0.16** |
| as Arrow | 7.7 to 11 | 7.5 to 11 | | **1.2 to 1.3** |
| as CSV | 27 to 35 | 27 to 32 | | |
| as JSON | 31 to 53 | 35 to 47 | 77 to 128 | 0.40 to 0.45 |
| A meter's hour: the Go client | 0.16 to 0.19 | 0.16 to 0.17 | 0.13 to 0.21 | 0.9 to **1.3** |
| as JSON | 0.39 to 0.41 | 0.38 to 0.40 | 0.28 to 0.54 | 0.8 to **1.4** |

| the same (job `reduced`) | the Go client | JSON | 0.5.0's JSON | against the peer's JSON |
|---|---|---|---|---|
| A meter's 90 days by hour | 0.8 to 0.9 | 3.0 to 3.5 | 3.0 to 3.5 | 0.16 to 0.19 |
| A feeder's total for an hour | 11 to 14 | 12 to 15 | 12 to 15 | 0.40 to 0.45 |
| Its increase | 21 to 29 | 28 to 42 | 37 to 44 | **1.2 to 1.7** |
| Its latest readings | 0.6 to 1.0 | 1.6 to 2.8 | 1.6 to 2.7 | 0.05 to 0.09 |
| A meter's latest | 0.20 to 0.22 | 0.53 to 0.55 | 0.52 | **3.2 to 4.3** |

| server CPU for a line, µs, among a million meters (job `writes`) | 0.6.0 | 0.5.0 | against the peer |
|---|---|---|---|
| District batches of 1,000 | 1.9 to 2.1 | 2.2 to 2.5 | 0.65 to 0.82 |
| of 10,000 | 1.4 to 1.6 | 1.3 to 1.6 | 0.56 to 0.69 |
| Scattered batches of 1,000 | 3.7 to 4.0 | 3.4 to 3.7 | **1.2 to 1.5** |
| of 10,000 | 2.1 to 2.5 | 2.2 to 2.5 | 0.70 to 0.87 |
| With no feeder tag, 1,000 of either kind | 4.2 to 6.3 | 4.1 to 6.2 | **1.6 to 2.4** |
| 10,000 | 2.1 to 2.7 | 2.0 to 2.5 | 0.74 to **1.1** |

By each store's count, a copy takes 1.02 to 1.10 bytes a point, and the peer's 1.15 to 1.21. Soon after loading, logs bring ours to **1.5** (job `headline`).

### SQL

In job `month`, 20,000 meters hold 119 million points, loaded meter by meter. Five nodes and the gateway share eight cores, at commit 9bf04bf0, and their CPU is counted less idling.
DuckDB 1.5 reads sorted Parquet, with statements tuned by hand. Each of ours is the one that an analyst would write. Every answer matched DuckDB's.

| CPU, s | Meterline | DuckDB | ratio |
|---|---|---|---|
| Meters' maxima | 1.0 to 1.2 | 2.0 to 2.1 | 0.52 to 0.56 |
| Monthly energy | 3.7 to 4.1 | 1.9 to 2.2 | **1.8 to 2.0** |
| Time-of-use bill | 5.1 to 5.4 | 2.7 to 3.6 | **1.4 to 1.9** |
| Transformers' peaks | 5.2 to 5.4 | 6.5 to 7.2 | 0.73 to 0.81 |
| Meters' peaks, with their times | 1.2 to 1.6 | 2.7 to 2.8 | 0.44 to 0.58 |
| Gaps | 1.6 to 1.9 | 1.8 to 3.7 | 0.51 to 0.89 |
| The month as Parquet | 36 to 37 | 99 to 101 | 0.36 to 0.37 |

DuckDB has four threads and a statement has one core of its gateway, so DuckDB finishes first in all but the gaps.

### Python

`experiments/python/compare.py` reads into pyarrow, at commit 9bf04bf0, and checks that both ways give the same table.

| the reader's and gateway's CPU, ms | the package | Arrow from a gateway |
|---|---|---|
| A meter's hour | 0.9 to 1.0 | 1.0 to 1.3 |
| Its 90 days | 6.5 to 7.8 | 16 to 17 |
| A feeder's hour | 6.2 to 7.2 | 12 to 16 |
| The `daily` mix | **2.7 to 3.3** | 4.8 to 5.3 |

### Imports

`experiments/backup-cost/reload.sh` put 31 million points into five new nodes, which shared eight cores with the command, at commit f4ddcde5. Each export afterwards matched the first.

| from | million points a second | CPU, ns a point: command | nodes |
|---|---|---|---|
| CSV | 3.5 to 3.6 | 880 to 910 | 410 to 470 |
| Parquet | 5.5 to 5.8 | **530 to 560** | **290 to 450** |
