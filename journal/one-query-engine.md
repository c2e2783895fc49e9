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
| **List them before and after** | Chosen. It reads again if any meter is newly listed. [Excusing some by their readings was wrong](bugs/refiled-day-counts-twice.md). |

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

An increase then still passed through the store four times, for exchanges, edges, names and totals, and named every meter twice, 2,048 at a time.

## Fewer passes, and no names

These figures are from four cores of a machine with a load average of 30 to 120, where unchanged code varied by half. So only the bytes, the counts and the larger gains are clear.

| change | measured on | before | after |
|---|---|---|---|
| The merge's queue slides, and cursors pass over other channels | `BenchmarkADaysJobs` in `storage/store`, voltage every minute, least ms | 18.6 | 13.3 |
| Decode in place; give a falling register its verdicts on demand; find a stretch's greatest rise with no branch | The same, increase every 10 s and every minute | 90; 26 | 40; 12 |
| Decode in place; leave the block after the window undecoded | The same, total | 62; 17 | 36; 11 |
| One first scan; moved meters set aside; two searches for an outage and not four | Scans for a feeder of 4,194 meters, in each of two hours | 48; 33 | 28; 20 |
| With those, rely on the directory's list | Top 100 by `increases` of 10,000 meters, kB | 602 | 271 |
| Look up only moved meters that have points on two feeders | The same; round trips by feeder for 3,000 ranges | 271; 69 | 256; 46 |
| Shorter loads, in frames that take longer | Peaks by `totals`, kB | 581 | 180 |

After each change to the digests, 6,000 digests of troubled made-up meters were compared with the earlier code's. Increases were equal bit for bit, and totals to a float32's precision, with equal counts and marks.

The jobs again, before the change that is last but one above, as ratios of median CPU to the quicker peer's in the same run:

| job | every 10 s | every minute | bytes |
|---|---|---|---|
| Readings outside | 1.08 | 0.67 | 0.02%; 0.04% |
| By means | 0.30 | 0.78 | 0.18% |
| Top 100, by subtraction | 0.39 | 0.90 | 0.41%; 0.21% |
| Top 100, by `increases` | 1.05 | 1.94 | 0.80%; 1.05% |
| Peaks, by means | 0.59 | 1.33 | 0.21%; 0.23% |
| Peaks, by `totals` | 0.80 | 1.39 | 0.40%; 0.51% |
| 95th percentile | 0.17 | 0.29 | 0.34%; 0.42% |

In three turns of `meterlab ops`, a feeder's increase took 33 to 43 ms, against 66 to 75 before and the peer's 35. Its total took 18 to 21 ms, against 20 to 22 and the peer's 44 to 48. Both miss their aims.

**What is left** is flat. Of a feeder's total, 37% is calls and scheduling, 16% decoding, 15% the store's two passes and 9% adding up. The plain jobs did not gain measurably in a cluster:
a block still costs about 1 µs there, of which finding it takes half. I had guessed that the merge's comparisons were most of that, but it is spread over checksums, tables and skipped records.

- **A summary in every block from 256 points** would spare the filters their unpacking. It adds 2.2% to an hour of power and 4.5% to one of energy, on disk and in every answer. Its gain was lost in the noise, so it was left out.
- **Directory look-ups** are a seek for each meter in a large cluster, and will then be most of a feeder's increase. Only ranges that vouch for their meters could spare them.
- **With the directory down,** a feeder's increase still fails. Nothing on a feeder shows a stay elsewhere, so any answer could differ from the true one. Asking every range in its place would multiply the load during an outage.

### A whole fleet

`TestAQueryOfTheWholeFleetKeepsEveryMachineAtWork` runs the engine on 3,000 ranges of 150 model nodes, with its batches of names cut in proportion. One call at a time on each node would take 20 round trips for each pass.
A percentile takes 14, loads by feeder 29, increases by feeder 46, the top increases 56, one load 61 and one increase 84. None holds over 51 kB of frames.

Past a million meters, a total used to read every meter that had ever moved by itself, ten at a time. It now lists only those, and reads one by itself only if it has points on two feeders.
Smaller fleets keep the census, since that needs no directory and never reads twice.

Relying on the directory is not for an answer that streams, which could only fail if a meter moved meanwhile. In a large fleet one does every minute. So a move spoils a read only if
the new feeder has a reading before the old one has closed the window.

### Many namesakes

Nine days of one id on 1,000 feeders took 45 s, and take 6 to 8. I had guessed that telling the meters apart was the cost. Asked by meter, readings at one time give way to the first, so all are one meter, and the cost was doubting it again for each pair.
Both are now spared: a meter that is all in doubt is compared no more, and registers that are far apart and report side by side are two at a glance. Those that read alike are still compared in pairs.
Most of what is left is the merge of the feeders' points, which looks at every feeder for each.

## What the tests found

- A filter on last readings went into the store's cache of those, as if it were all of them. The simulator's analyst met it in 2 of its first seeds; the model cluster has no such cache.
- The twin of totals let the second of two lone readings on new feeders hold for longer than the estimator does. The twin was mended.
- Moving the merge out of the router withheld a total's last group when its watch failed. An old test caught it.
