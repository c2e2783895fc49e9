# Figures from before version 6 was finished

These were the manual's pages of performance and scaling until [version 6 was measured](figures-of-version-6.md). Each names its commit, and "now" means that commit.
Scattered writes, copies, totals and SQL have changed since. The job `queries` is now `raw` and `reduced`.

## Performance

The main job and the rows beside the peer are of commit a05b9e4e. Only bug fixes have followed it, some of them to the client's copies and gates. Other figures name their commits.
All nodes and the driver ran on one 32-core AMD EPYC virtual machine, over loopback with no TLS, and with five seats, fsync and read checks. The data fitted in memory.
Server CPU is the sum over all nodes. A cell holds the range of three runs on different seeds, unless its section says otherwise.

`experiments/figures/run.sh PROGRAMS JOB SEED` repeats a run, and each section names its job. [Benchmarking](../docs/internals/benchmarking.md) describes the data, its uneven keys and the checks.
[The journal](final-figures.md) has the seeds and the trials that went badly, and [scaling](#scaling) has the runs on separate machines.

### The main job

Six nodes on 16 cores hold a tenth of the utility: 4 million meters, written as scattered lines in batches of 5,000. One Go client asks the queries from the other 16 cores, and the machine runs nothing else.
This commit took turns with release 0.3.0, and in the calm also with the first complete version, c53c559. Each used its own driver and client. No checked answer was wrong.

**Calm** is 2,000 `daily` queries a second for 15 s (job `calm`). No call failed. Every answer was checked, and every point was read back.

| p99, ms | now, six runs | 0.3.0 | c53c559 |
|---|---|---|---|
| A meter's hour | 7.6 to 11 | 13 to 34 | 68 to 205 |
| Its day | 7.4 to 11 | 12 to 29 | 65 to 205 |
| Its 90 days | 11 to 20 | 18 to 38 | 65 to 204 |
| A feeder's five minutes | 15 to 20 | 18 to 34 | 63 to 182 |
| Its past hour | 10 to 15 | 15 to 33 | 62 to 205 |
| A write | 23 to 65 | 44 to 129 | 128 to 559 |
| A write's median | 12 to 18 | 17 to 19 | 37 to 128 |
| Server cores in use | **7.0 to 8.8** | 6.7 to 7.7 | 13.0 to 13.9 |

**Seed by seed, this job takes 6 to 31% more CPU than in the last release.** These runs were before scattered writes were [paced by credit](pacing.md), which makes them a fifth cheaper and their median 9 ms longer.

**The burst** is the first 15 s of an outage, with 20,000 queries a second (job `outage`). A tenth of the answers about a feeder's live readings were checked, and all the others.
A query is *on time* within 100 ms, plus 150 for each million points. The last column has two runs: in its third the driver fell behind, and 74% of the queries failed.

| p99, ms | now | 0.3.0 |
|---|---|---|
| A stricken meter's 15 minutes | 53 to **87** | 61 |
| A stricken feeder's five minutes | 41 to 72 | 75 to 96 |
| Its hour | 59 to 79 | 255 to 281 |
| Any meter's hour | 44 to 65 | 61 to 64 |
| Its day | 18 to 22 | 29 to 30 |
| Its 90 days | 28 to 40 | 39 to 41 |
| Any feeder's five minutes | 31 to 57 | 49 to 52 |
| Its past hour | 23 to 66 | 61 to 62 |
| A live write | 61 to 86 | 79 to 95 |
| Queries that failed | none | none |
| Queries on time | **99.36 to 99.70%** | 99.73 to 99.76% |
| Server cores in use | **9.8 to 10.2** | 8.5 |

That burst strikes 80,000 meters. **A real one strikes 800,000, and its first seconds are late** while each client fills its copies. Job `whole-district` asks eight nodes 12,500 queries a second about them all.
At commit fb7c8ea8 every query was served, and 95.7 to 98.8% were on time over the first 20 s. At 6b63188a, on a host that withheld much of its CPU, the client fell behind and **41 to 94% failed**.
All six runs are void, as the driver began requests late. [Scaling](#scaling) has later runs on separate machines.

### Beside the peer

The peer is one-node VictoriaMetrics, from just after 1.151, with `GOGC=400` and its cache of answers off. It neither replicates nor syncs before it acknowledges.
It and five Meterline nodes took turns on four cores, which they shared with the driver. **The machine's other cores were busy,** so trust the ratios, which are taken seed by seed, more than the times.
Closed loops ran for 1.5 s for each query, and 3 s for each kind of write, which leaves out most compaction. A sample of the answers was checked, and no call failed.
Both stores' folders were in memory, which makes Meterline's syncs cheaper than a disk would. **Every target is missed in some run,** and [the journal](beside-the-peer.md) has each one's floor and profile.

| server CPU for a query, ms (job `queries`) | Meterline | peer | ratio | target |
|---|---|---|---|---|
| A meter's 90 days: the Go client, against the native export | 0.75 to 1.0 | 1.0 to 1.1 | 0.75 to 0.94 | 0.2 |
| as Arrow, against the same | 6.8 to 11 | | **6.8 to 9.7** | |
| as CSV | 21 to 25 | | | |
| as JSON | 29 to 37 | 115 to 130 | 0.25 to 0.30 | |
| A feeder's past hour: the Go client, against the native export | 0.46 to 1.2 | 2.9 to 10 | 0.11 to 0.16 | 0.08 |
| as Arrow, against the same | 3.4 to 12 | | **1.1 to 1.3** | |
| as CSV | 9.5 to 31 | | | |
| as JSON | 15 to 55 | 46 to 140 | 0.32 to 0.39 | |
| A meter's hour: the Go client, against the native export | 0.11 to 0.13 | 0.055 to 0.062 | **1.8 to 2.4** | |
| as JSON | 0.20 to 0.23 | 0.12 to 0.18 | **1.2 to 1.7** | 0.8 |
| 90 days summarized by hour, as JSON | 2.6 to 4.4 | 11 to 13 | 0.22 to 0.39 | |
| A feeder's total for an hour, as JSON | 6.4 to 18 | 14 to 42 | 0.33 to 0.47 | 0.25 |
| Its increase around dusk, [the dearest time](beside-the-peer.md#an-increase-at-dusk) | 17 to 55 | 9.4 to 37 | **1.5 to 1.9** | 0.5 |

| server CPU for a line, µs, among a million meters (job `writes`) | Meterline | peer | ratio | target |
|---|---|---|---|---|
| District batches of 1,000 | 1.7 to 2.1 | 1.8 to 2.2 | 0.82 to **1.2** | 0.4 |
| of 10,000 | 0.82 to 0.98 | 2.1 to 2.7 | 0.36 to 0.41 | 0.25 |
| Scattered batches of 1,000 | 2.8 to 3.5 | 2.4 to 3.0 | **1.0 to 1.2** | |
| of 10,000 | 1.5 to 1.8 | 2.7 to 3.1 | 0.47 to 0.66 | 0.4 |
| With no feeder tag, batches of 1,000 of either kind | 2.5 to 5.6 | 1.6 to 2.7 | **1.4 to 2.7** | |
| of 10,000 | 1.4 to 2.6 | 1.4 to 2.5 | 0.88 to **1.1** | |
| Any of those against Meterline's own with the tag | | | 1.2 to 2.6 | 2 |

| jobs `headline` and `import` | Meterline | peer |
|---|---|---|
| Median wait for a meter's 90 days at 50 queries a second, with decoding, ms | 2.7 to 3.1 | 12 to 16 |
| The same for a feeder's past hour | 1.9 to 5.2 | 10 to 112, the last in a void run |
| Bytes a point in one copy, by each store's count | 0.99 to 1.05, lossless | 1.17 to 1.19 |
| The same on disk soon after loading, with logs | **1.36 to 1.56** | 1.18 to 1.20 |
| Seconds to import 7.2 million rows of CSV. The target was to be level, and two runs of three were | 1.4 to 1.8 | 1.4 to 1.8 |

The peer's waits include unpacking its blocks with our own reader. On a clean grid of times [the peer is smaller](summaries.md#stored-hours).

### SQL

Job `analyst` asks about a day of 2,500 meters that report every 10 s, on four cores of the same busy machine, at commit fb7c8ea8. Meterline's CPU includes its gateway's. DuckDB 1.5 reads sorted Parquet.
Five answers were checked against DuckDB's. It has no totals or increases, and ran the row above in their place. VictoriaMetrics was asked the nearest thing.
The [targets](one-query-engine.md#the-fleets-jobs) are half the quicker peer's CPU, and under 1% of the blocks' bytes sent to the gateway. Misses are bold.

| CPU, ms | Meterline | VictoriaMetrics | DuckDB | against the quicker | bytes sent, % |
|---|---|---|---|---|---|
| Readings outside 207 to 253 V | 64 to 69 | 496 to 542 | 121 to 159 | 0.43 to **0.55** | 0.02 to 0.03 |
| The same, by 10-minute means | 135 to 141 | 502 to 588 | 1,003 to 1,137 | 0.24 to 0.27 | 0.07 to 0.17 |
| Top 100 consumers, by subtraction | 81 to 91 | 278 to 286 | 845 to 890 | 0.28 to 0.33 | 0.32 to 0.43 |
| The same, by `increases` | 162 to 328 | 228 to 300 | 740 to 890 | **0.71 to 1.1** | 0.37 to **1.8** |
| Feeders' peaks, by means | 121 to 145 | 257 to 281 | 920 to 1,100 | 0.47 to **0.52** | 0.11 to 0.20 |
| The same, by `totals` | 181 to 213 | 252 to 295 | 890 to 1,153 | **0.64 to 0.72** | 0.29 to 0.42 |
| 95th percentile by feeder | 135 to 163 | 1,073 to 1,190 | 1,245 to 1,980 | 0.13 to 0.14 | 0.26 to 0.31 |

Sparser readings narrow the margins. In one run with 10,000 meters that report each minute, the percentile's ratio was 0.28, and the others' **0.62 to 1.9**.

The next rows are from an idle machine, with four cores for each process (`experiments/sql/run.sh FOLDER 4`, with `ways` and then `-rate 1000`; three runs on one set of data).

| a meter's hour at the gateway | result | target |
|---|---|---|
| Server CPU by a prepared statement | 1.1 to 1.2 ms, or 0.84 to 0.92 of JSON's | level |
| p99 of either beside a fleet-wide percentile, against the usual 2.4 to 3.2 ms | 0.9 to 1.1 times | 2 |
| Beside fleet-wide increases | 1.5 to **2.03** times | 2 |
| Beside a query that brings all readings to the gateway | 1.6 to [**2.6** times](sql.md#small-queries-beside-a-fleet-wide-one) | 2 |

#### A utility's month

20,000 meters hold 119 million points, loaded meter by meter. Five nodes and the gateway share four cores of a busy machine, and their CPU is counted less idling. DuckDB 1.5 reads sorted Parquet, with statements tuned by hand.
Each of ours is the one statement that an analyst would write. Every answer matched DuckDB's. Ranges are of two or three runs, and other figures of one. The target is half of DuckDB's CPU, and [the journal](columns-in-sql.md#where-the-misses-go) has the misses' profiles.

| CPU, s | Meterline | DuckDB | ratio |
|---|---|---|---|
| Meters' maxima | 1.0 to 1.3 | 2.3 to 2.7 | 0.41 to 0.47 |
| Monthly energy | 4.2 | 2.5 | **1.7** |
| Time-of-use bill | 8.1 to 8.9 | 3.0 to 3.4 | **2.6 to 2.7** |
| Transformers' peaks | 3.6 to 6.5 | 6.8 to 9.4 | **0.54 to 0.72** |
| Meters' peaks, with their times | 0.9 to 1.7 | 2.3 to 3.5 | 0.39 to 0.49 |
| Gaps | 1.2 to 1.9 | 1.7 to 4.2 | 0.38 to **0.71** |
| The month as Parquet | 34 | 118 | 0.29 |

The last ratio flatters us: with one thread and one feeder, DuckDB wrote Parquet in 1.4 s against our 2.1.

| on the same data | result | target |
|---|---|---|
| Millions of rows for each second of the gateway's CPU: a filter; `stddev` by meter; a group by tariff band | 34; 54; 31 | 30 |
| The same, with the nodes' CPU | **24**; 34; **23** | |
| The gateway's CPU for raw rows over PostgreSQL's protocol, against CSV from `/v1/points` | **1.8 to 2.7** times | 1.5 |
| One transformer's day, by a join to `meters`: the mean of 50, with idling | **22 ms** of CPU, and 28 ms in all | 20 ms |

A statement uses one core of its gateway.

### Writes, failures and age

These ran on an idle machine at commit fb7c8ea8, before the waves of scattered writes were changed. No call failed. Misses are bold.

| measure | job | result | target |
|---|---|---|---|
| Median wait for 1,000 lines, at 500 district batches a second | `write-wait` | 3.7 to **4.2** ms | 4 |
| 4 million scattered lines a second, on 16 nodes with about 170 ranges | `many-ranges` | 13.5 to **16.2** cores, at a p99 of 234 to **464** ms | 16 cores; 250 ms |
| Their CPU against district batches', in the second of two rounds | `many-ranges` | 1.40 to [**1.55**](gathered-writes.md) | 1.5 |
| The slowest query beside a paused node, with no writes | `pause` | 12 to 65 ms, but **237** in an earlier trial | 100 |
| CPU after five [scaled years](../docs/internals/benchmarking.md#five-years-scaled-down) against a new cluster's: a district batch; a feeder's five minutes | `ages` | 0.89 to 1.10; 0.87 to 0.99 | 1.3 |
| Idle CPU after five years against one | `ages` | 1.12 to **1.37** | 1.3 |

Beside one disk in 20 that takes 700 ms to sync, the p99 of queries was 0.7 to 1.5 times that of a sound cluster next to it, and that of writes at most 1.6 times. The target is 2 (job `slow-disk`, commit 6b63188a, 12 periods of 6 s).
That host withheld much of its CPU, which raised both sides. On it, the first three jobs above [did far worse](final-figures.md#on-a-host-that-withheld-its-cores) than the table shows.

### Repair

One range with five years of 100 meters (1.6 billion points) was copied with no throttle, from each order into each. Both ends shared four cores of an idle machine, over loopback, with warm files.
Each of the nine copies was timed for 2.5 s, three times, at commit 4973b71c. One year of 500 meters goes [as fast](repair.md#copying-years).

| source | MB/s | CPU, ns a byte: source | receiver |
|---|---|---|---|
| By series | 185 to 298 | 0.6 to 0.8 | 3.1 to 5.1 |
| In tiles | 351 to 544 | 0.7 to 1.1 | 1.3 to 2.1 |
| By time | 227 to 346 | 1.3 to 2.1 | 2.2 to 3.4 |

Files by series have since gained figures, which the receiver makes on other cores. At commit d15be1b5 that [costs about a fifth](stored-figures.md#what-they-cost) of the rate from series into series.
The copy is then whole. If its keeper has another order, merges spend about 45 ns a byte on that afterwards. Until `upgrade finish`, a source by time gives 30 MB/s.
To repeat it, run `go test ./internal/app/server -run none -bench 'Repair$' -benchtime 1x -timeout 1h`, which needs 7 GB of disk and compares each copy with its source.

### Long queries

`BenchmarkLongQueries` in `internal/app/server` has one keeper by series answer for a year of 100 meters (310 million points), with its files evicted.
Each cell is three runs on four cores of an idle machine, without [figures](stored-figures.md#measured) (commit 926f286b) and with them (bbbc4d38). The sums of the answers are the same.

| query | MB read: without | with | CPU, s: without | with |
|---|---|---|---|---|
| A total by day | 287 | 33 | 1.5 to 2.1 | 0.26 to 0.28 |
| Increases, as a total by day | 133 | 72 | 3.5 to 3.6 | 2.0 to 2.3 |
| The first `latest` after a start | 25 | 2.2 | 0.06 to 0.07 | 0.01 |

### Attributes

On five nodes that share 32 cores, 40 million rows of three [attributes](../docs/guide/attributes.md) load in 94 s, and take 2.9 GB a copy. One transformer's day then takes 20 ms.
A week's total of 20,000 meters by attribute takes five to six times as long as a plain one. [The journal](attributes.md#what-it-takes) has the method.

### A large disk

`BenchmarkLargeDisk` in `internal/storage/store` opens 1.2 million names for copies of one real file, which come to 22 TB. That took 8.0 s and left 1.0 GB of heap (the mean of three starts, on four cores, at commit d15be1b5).
The folder and the manifest were in memory, so a cold start takes longer. No real disk of that size has been tried.

### Imports and restores

`experiments/backup-cost/reload.sh` put 60 days of 40 meters (20.6 million points) into five new nodes, which shared four cores with the command. Each export afterwards was the same as the first. It ran once, just before commit d15be1b5.

| from | million points/s | CPU, ns a point: command | all nodes |
|---|---|---|---|
| CSV | 4.7 | 501 | 249 |
| Parquet | 5.7 | 207 | 197 |
| A backup | 14.6 | 3 | 196 |

### Overload

**Twice capacity over HTTP is mostly borne, and ten times is not.** The target is 90% of capacity, and normal service 2 s later.
Five nodes shared one core, and reads had 20 writes a second beside them. None of those failed, and no leader was lost (two or three runs of 9 s, with the code of commit 564764e1).

| | served at twice | at ten times | normal again after ten times |
|---|---|---|---|
| Reads at those nodes | 100% | 24 to 75% | 1 s at most |
| With TLS | 100% | 31 to 88% | 0.75 to over 4.5 s |
| At a gateway on one core, which could be offered only 4 to 7 times | 100% | 33 to 62% | 2 to 2.5 s |
| With TLS | 63 to 91% | 42 to 59% | over 4.5 s |
| District lines at the nodes | 63 to 82% | 31 to 37% | about 4 s |
| Scattered lines, with TLS | 71 to 94% | 25 to 63% | 1.25 to 4.25 s |

Senders who retry at once make it worse. [The journal](flood-roofline.md) has the runs, and why refusing every extra small read leaves at most 66 to 84%.
The [known issues](../docs/known-issues.md) list what is open, and [benchmarking](../docs/internals/benchmarking.md#overload-scenarios) has the scenarios.

### Slow cases

No test shows these.

- If over 7,000 meters of one range go back to a feeder that they had left for the empty one, or the other way round, their writes stay about ten times slower. Only [a trial](one-reading-one-value.md#making-it-cheaper) shows it.
- A range with years of history takes minutes to copy, so a burst that its three keepers cannot serve is not spread for that long. [No measured burst](age.md#a-burst-after-five-years) has needed more.
- Under a flood of new meters, a range splits only once its last split has been flushed, so one can grow to ten times its share before the load is spread. Only [a run on 16 machines](bugs/flooded-range-moves-before-it-splits.md#a-keeper-that-moved-just-after-the-lead) has shown it, and one cause is mended.
- After more than about 1,350 scattered corrections in one range, a pull of changes soon resends [most of the times that they span](changes.md#what-a-pull-sends). Pull more often.
- A whole day's increase of meters that have switched feeder takes two to five times the CPU of others'. Ten minutes take [up to about twice](switched-meters.md#measured).
- On a small cluster, [the main job](#the-main-job) takes more CPU than in 0.3.0.

### Not measured

Only repairs have been run on a real five years of history. Raw queries from a cold disk and balancing were not timed again; the journal has the figures of [earlier releases](earlier-figures.md).

## Scaling

These figures are **measured** on separate virtual machines, with TLS, fsync and five zones. **Each is one run,** on a fresh store; [the journal](separate-machines.md) lists the runs that failed.
Routing is [simulated](../docs/internals/tree.md#results) up to 10,000 machines, and [sizing](../docs/operating/sizing.md#sizing-a-fleet) sizes a fleet.

Traffic goes through a tunnel on each machine's own cores, at about 100 µs a packet, and that can take more CPU than the node does.
The host throttles a machine once it is about 65% busy by its own count. Machines differ in speed by up to a factor of two.

Waits count from when a request was due. A query is **on time** within 100 ms, plus 150 a million points. In every burst and gateway run some drivers fell behind, which makes the benchmark call it void,
and the waits if anything too long. No checked answer was wrong. Nothing was read back at the end, and only a sample of the answers about a feeder's live readings was checked.

### The whole utility on 16 servers

Sixteen servers and sixteen drivers have eight cores each. All 40 million meters report, at 4 million points a second. Cells hold the range of steps of 10 s.
The commit is b25f45da; the first five rows add the client's bound on waiting queries, from cf2432f8.

| load | served | on time | p99, ms | server cores | writes failed |
|---|---|---|---|---|---|
| 20,000 `daily` queries a second, through the Go client | all | over 99.9% | 31 to 34 | 28 to 30 | none |
| The bare network with answers of those sizes, at the median driver | all | | 13 | | |
| 200,000 in an outage: its first 10 s | **78%** | **27%** | 2,183 | 47 | none |
| Its next 20 s | **99%** | **86%** | 473 to 525 | 38 | none |
| Its next 20 s, with two servers killed for the first 10 | **98 to 99%** | **62 to 63%** | about 600 | 35 | none |
| 10,000 `daily` as Arrow, through a gateway on each driver | all | 99.9% | 86 | 24, and 41 in gateways | none |
| 20,000 likewise | **84 to 90%** | **44 to 51%** | 2,382 to 2,570 | 26, and 62 in gateways | none |
| Scattered lines in batches of 5,000, beside 100 queries | all saved | | **306 to 396** | 16 to 17 | none |
| Then with two servers killed | all saved | | **1,542** | 18 | none for good |

**Scattered lines and the queries together do worse:** [that run](where-the-time-goes.md#the-whole-utility-on-16-servers) says where the time goes.

The drivers' cores limit the outage and Arrow. In the outage, seven drivers were over 99% on time from the tenth second until the kill, and one was late throughout.
[An earlier build on other machines](separate-machines.md#earlier-figures) had 98% on time then; why these did worse is not known. Half of the gateways had `--plain-http`, and were on time more often.

| p99 by kind, ms | calm | outage, from its 20th second to its 30th |
|---|---|---|
| A meter's hour; its day; its 90 days | 29; 24 to 27; 42 to 45 | 671; 237; 287 |
| A feeder's five minutes; its past hour | 34 to 36; 32 | 412; 610 |
| A stricken meter's 15 minutes; a stricken feeder's five; its hour | | 602; 575; 599 |

```sh
# On each of the 16 drivers. Loaders were started gradually, doubling every 5 s.
fleet="--addr ... --credentials admin --shards 16 --shard $K --start $TIME --whole-fleet --watch=false --timeout 5s --final-check=false
  --check-share 0.02 --workers 16 --meters 40000000 --past-hours 1"
past="--fleet-history 5m --long-meters 162 --past-feeders 82"
meterlab bench $fleet $past --seed 611 --mix outage --warmup 30s --duration 70s --burst-at 20s --rates $(seq -s, 20000 20006)
meterlab bench $fleet $past --seed 613 --mix daily --http-addr 127.0.0.1:8419 --read-via arrow --write-via line --warmup 20s --duration 40s --rates 10000,14000,20000,20001
meterlab bench $fleet --fleet-history 1m --long-meters 2 --past-feeders 10 --seed 612 --mix meter-1h --read-via csv \
  --write-via line --batch 5000 --collectors scattered --resend 30s --warmup 30s --duration 40s --rates 100,101,102,103
```

### On 210 and 350 servers

These servers have one core each, and the share of the load that 700 would have of the whole utility. **No release with gathered writes has run on 1,000 machines.**
Meters report as scattered lines in batches of 5,000. A collector sends a failed batch again each second, and gives it up after 30 s. **None was given up.**

| servers | queries a second | served | on time | their p99, ms | batches sent again | p99 of the others, ms |
|---|---|---|---|---|---|---|
| 210 | 300 | all | 99.0 to 99.3% | 103 to 109 | none | **1,415 to 1,737** |
| | 6,000 `daily` | all | 98.6 to 99.9% | 74 to 203 | none | **1,544 to 1,609** |
| | The same, with four servers killed for 10 s | all | 99.1 to 99.7% | 84 to 118 | 4 | **1,394 to 1,583** |
| | 60,000 in an outage: its first 10 s | **90%** | **14%** | 4,841 | 61 | **3,758** |
| | Its next 30 s | **99.5 to 99.98%** | **49 to 56%** | 591 to 898 | none | **1,916 to 2,057** |
| 350 | 500 | all | over 99.9% | 65 to 71 | none | **1,073 to 1,426** |
| | 10,000 `daily` | **99.8%** to all | **97.1 to 98.6%** | 426 to 608 | none | **1,392 to 1,686** |
| | The same, with seven servers killed for 10 s | **over 99.9%** | **98.6%** | 317 to 459 | 12 | **1,354 to 1,623** |
| | 100,000 in an outage: its first 10 s | **98.8%** | **73%** | 1,292 | none | **1,433** |
| | Its next 30 s | all | **90 to 93%** | 176 to 186 | none | **1,155 to 1,688** |

On 350, the calm queries that were late or failed were mostly for a meter's 90 days, whose p99 was 1.8 s or more. After the first 10 s, no other kind's was over 90 ms.

| | 210 servers | 350 servers |
|---|---|---|
| Build; seed | Just before 6b63188a; 603 | cf2432f8 without baac444f; 621 |
| Meters; ranges | 12 million; 2,791 | 20 million; 4,707 |
| Drivers | 89 of one core | 16 of eight cores |
| The bare network's p99 at the median driver: `daily`; the outage | 18 ms; 13 ms, on other such machines | 19 ms; 290 ms |
| A node's share of its core beside `daily`: median; busiest | 16%; 26% | 16%; 27% |
| The same with the tunnel | 39%; 62% | 40%; 68% |
| The [recorder](../docs/internals/fault-run.md#on-other-machines), until the outage | No promise broken in 16,229 calls | None in 16,209 |

The flags were the first command's with the last one's collectors, and a long meter for each 50,000 and a past feeder for each 100,000. Small drivers had `--workers 2 --check-share 0.1`, and large ones `--workers 10`. District batches were not run.

**A cold start fails there.** With `--fleet-history 0s`, so that all 20 million meters were new at once, the 350 servers saved almost no batch for 100 s, and had not caught up after 130.
On 484 servers, 40 million new meters were not saved even once their ranges had been cut first, and nor were 20 million of which an eighth were new.

### Scattered collectors

A batch may hold any meters. Scattered ones are [gathered](../docs/internals/architecture.md#scattered-writes), which adds up to 25 ms to a write in a small cluster, 0.4 s from 67 nodes, and most of a second from 100.
They cost the servers 1.5 to 2.2 times what batches of neighbouring meters do, and each waits for the slowest of all ranges. [That was measured](waves-on-real-networks.md#results) with 16 to 70 servers.
