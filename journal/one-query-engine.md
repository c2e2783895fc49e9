# One query engine

## The problem

Package `client` had 8,500 lines at abbebab, and hid the planning of totals. The simulator never imported it. Keepers could not filter or group, so
a 95th percentile by feeder moved 1,381 MB for an answer of 425 bytes. An increase cost several times the CPU of VictoriaMetrics.

## Decisions

[The architecture](../docs/internals/architecture.md#plans) describes the result. The other options below were argued, not built.

**The engine blocks, and the simulator runs it as a coroutine.** Rewriting the searches as state machines would have suited the router's style, but
risked the figures of a frozen estimator for no gain. The census, survey and sifting stayed in `route`: they choose what to read, and use its scans' insides.

**Both halves run one pipeline.** A keeper finishes a group only if its feeder or meter lies inside one frame. Pushing down a single aggregate would have been
simpler, but "meters whose 10-minute means stray" would then send 144 rows a meter.

**A group by meter needs the directory.** Nothing on a feeder shows that a meter is also on another.

| option | why not |
|---|---|
| Merge every meter in the client | A row for each meter and bucket, all held to the end. It remains as the fallback. |
| List every meter first, as a total does | Over 1% of a day's blocks, by the bytes of an increase below. |
| List those on several feeders, once | One that moves during the query is judged by its new feeder's few readings. |
| **List them before and after** | Chosen. It reads again only if a newly listed meter has selected points on two feeders. |

**Percentiles count each distinct value.** That is exact, in one pass, and meters have few digits. A sketch would be a near miss. Values that hardly repeat
cost as much as the points, and are refused past 256 MiB. Narrowing in several passes would lift that.

## The fleet's jobs

`experiments/fleet-jobs` loads 26 hours of three channels, and asks about a day, by SQL through the gateway. All three stores took turns on the same three cores
of a machine with a load average over 40. Each cell is the median CPU ms of three turns, from one seed; Meterline's has five nodes and the gateway.
Five answers were checked against DuckDB's. It has no twin of totals or increases, and ran the row above in their place. VictoriaMetrics, at `GOGC=400`, was asked the nearest thing.

| job | bytes, of the blocks covered | Meterline | VictoriaMetrics | DuckDB | of the quicker |
|---|---|---|---|---|---|
| **2,500 meters, every 10 s** | | | | | |
| Readings outside 207 to 253 V | 0.02% | 101 | 750 | 138 | 0.73 |
| The same, by 10-minute means | 0.16% | 204 | 813 | 1,520 | 0.25 |
| Top 100, by subtraction | 0.33% | 123 | 418 | 1,290 | 0.29 |
| Top 100, by `increases` | 2.00% | 710 | 446 | 1,290 | 1.59 |
| Feeders' peaks, by means | 0.19% | 200 | 394 | 1,580 | 0.51 |
| Feeders' peaks, by `totals` | 1.30% | 352 | 394 | 1,440 | 0.89 |
| 95th percentile by feeder | 0.28% | 191 | 1,540 | 1,500 | 0.13 |
| **10,000 meters, every minute** | | | | | |
| Readings outside | 0.04% | 277 | 633 | 418 | 0.66 |
| By means | 0.18% | 585 | 753 | 1,425 | 0.78 |
| Top 100, by subtraction | 0.21% | 317 | 346 | 917 | 0.92 |
| Top 100, by `increases` | 2.67% | 1,315 | 410 | 940 | 3.21 |
| Peaks, by means | 0.22% | 612 | 442 | 1,355 | 1.38 |
| Peaks, by `totals` | 1.64% | 602 | 418 | 1,235 | 1.44 |
| 95th percentile | 0.43% | 320 | 1,405 | 1,210 | 0.26 |

The aims were 1% and 0.5. In an earlier run with no voltage out of bounds, DuckDB took 19 ms against 257, presumably by skipping whole row groups.

I had guessed that points would be the cost. Blocks are: the last day lies in a file for each hour, and a block costs about 1 µs, half of it in the store, whether it has 60 points or 360.
It is also too short to store a summary, so "skipping" it still unpacks its integers. Extremes for each page would skip more, and need a new format.

| change | measured on | before | after |
|---|---|---|---|
| Pass over runs in place of seeking in 26 layers | Store's share of three fleet increases, CPU s | 4.9 | 1.1 |
| End frames between series, and keep their work when room is short | Bytes of the peaks by `totals` | 1,913 kB | 554 kB |
| Widen a scan whose digests are small, though they take several frames | Round trips for 3,000 ranges on 150 model nodes | 375 | 13 |

## A feeder's total and increase

`meterlab ops feeder-total feeder-increase --via json --load 0 --duration 3s --rounds 3 --seed 7`, on those cores, in CPU ms:

| | before | after | VictoriaMetrics | ratio | aim |
|---|---|---|---|---|---|
| Total | 26.6 to 29.7 | 20.2 to 21.3 | 44.9 to 45.4 | 0.46 | 0.25 |
| Increase | 216 to 266 | 51.5 to 54.4 | 28.9 to 35.7 | 1.6 | 0.5 |

Each step was added to those above it, and timed once by `BenchmarkAnHourOfAThousandMeters` in `points/digest`. Unchanged code varied by 40%, so only the first three are clear.

| step | benchmark | ms |
|---|---|---|
| Three fast changes vouch for 128 (`rises.go`) | increase | 189 to 99 |
| Decode a block once; add a bucket's plain steps by one search | increase | 99 to 59 |
| Stop early in judging a dip; mark falls by index | increase | 59 to 26 |
| Sample one last digit for nine dips | increase | 23 to 26, then 19 to 28 |
| Find edges from times alone, or from counts | edges | 3.9 to 5.7, then 3.0 |
| Spare steady gaps the median | edges; total | 2.6 to 4.1; no gain seen |

I had expected plain registers to be the cost. Much of it was registers that keep falling, as solar homes' do, each of whose falls was judged as a dip.

After every step, 1,920 digests of troubled made-up meters had the same checksums as before. `rises_test.go` holds the shortcut to the full rule.

**What is left** is flat. An increase passes through the store four times: for exchanges, edges, names and totals. Its survey names every meter twice, 2,048 at a time, which is
its bytes, and keeps it from using a large fleet. The list of meters on several feeders could replace the names. A total decodes a whole block before its window, and adds in an order that its last bits depend on.
Storing each block's gaps and rises was not tried.

## What the tests found

- A filter on last readings went into the store's cache of those, as if it were all of them. The simulator's analyst met it in 2 of its first seeds; the model cluster has no such cache.
- The twin of totals let the second of two lone readings on new feeders hold for longer than the estimator does. The twin was mended.
- Moving the merge out of the router withheld a total's last group when its watch failed. An old test caught it.
