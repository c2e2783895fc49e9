# The figures of version 7

**The problem.** The manual still had 0.6.0's figures, though the write path had been replaced, and totals, increases and import had been mended. The README also left out a void run and most of the peer's wins.
So commit ba2329d8 took turns with 4dd2912e, which is 0.6.0, three times. Each had its own driver and client. [Performance](../docs/reference/performance.md) has the method.
The main job was [timed again](#after-the-last-fixes) after the last fixes. The sections before that one are of ba2329d8.

The machines had 32 AMD EPYC cores and ran nothing else. In each run of about three minutes, their cores waited 0.4 to 7 s in all for the host. No run was void or left out, no call failed in job `calm` or the closed loops, and no checked answer was wrong.

## What the fixes cost

Ratios are taken seed by seed. They are of all changes together, so a cause is inferred unless it says otherwise.

| measure | against 0.6.0 | cause |
|---|---|---|
| The main job's server cores | **1.51 to 1.65** | [Waves leave at once](pacing.md#credit-goes-from-small-clusters) while cores are idle. Timed alone, that took up to 1.9 times the CPU. |
| Its writes' median | 0.29 to 0.30 | The same |
| Their p99 | 0.95 to **1.8** | Not traced |
| Its queries' medians; their p99s | 1.1 to 1.35; 0.7 to 1.1 | Busier nodes |
| Scattered batches of 1,000, in closed loops | **1.19 to 1.32** | Not traced |
| District batches of 1,000 | 0.74 to 1.08 | |
| The command's CPU in importing Parquet; its time | **1.5 to 1.7;** 1.02 to 1.29 | Parquet now goes through CSV's checks. By a profile, spelling cells as text takes 26% of the command, and looking for clashes 19%. |
| Server CPU for a feeder's increase, through the Go client | **1.25 to 1.41** | Part has moved from the client. On three shared cores, the driver fell from about 1.15 cores to 0.9 at like rates. The profile is flat. |
| The same as JSON, where a node does both parts | 1.02 to 1.17 | On those shared cores it was mostly cheaper than 0.6.0's. |
| The p99 of a feeder's past hour, in job `headline` | **1.4 to 1.65** | Not traced. It is the second slowest of about 150 queries, and the medians are equal. |
| Python's 90 days from a gateway | 0.48 to 0.78 | Not traced |

No other row was over a tenth dearer on all three seeds. We changed no code for these.

## The main job

Job `calm` had seeds 7211 to 7213, and cells give them in that order. Every query was on time, and all 137 to 140 million points were read back.

| | ba2329d8 | 0.6.0 |
|---|---|---|
| A meter's hour: p99, ms | 9.4, 9.7, 9.6 | 10.3, 8.8, 8.9 |
| Its day | 8.2, 8.4, 7.6 | 8.3, 7.7, 7.7 |
| Its 90 days | 11.8, 13.0, 12.2 | 11.2, 12.5, 13.0 |
| A feeder's five minutes | 19.3, 19.7, 20.1 | 27.2, 23.6, 21.7 |
| Its past hour | 10.8, 9.8, 9.6 | 11.9, 8.6, 8.6 |
| The slowest query | 46, 79, 124 | 61, 34, 119 |
| A write's median | 14.8, 12.9, 13.4 | 48.8, 44.9, 44.7 |
| Its p99 | **138, 94,** 66 | 77, 69, 70 |
| The slowest write | **256, 214,** 98 | 127, 95, 130 |
| Server cores | **7.5, 6.8, 7.1** | 4.8, 4.5, 4.3 |

0.6.0's p99s were [10 to 36 ms, and up to 229](figures-of-version-6.md#the-main-job), on hosts that withheld 1 to 16%. So the better waits in the manual are the host's doing, and no gain of this release.

## Beside the peer

`beside-peer.sh` had seeds 7201 to 7203. The peer ran beside each build, and its figures follow that build's. A cell is server CPU, in ms a query or µs a line.

| | ba2329d8 | the peer | 0.6.0 | the peer |
|---|---|---|---|---|
| A meter's hour: the Go client; native | 0.143, 0.159, 0.138 | 0.115, 0.133, 0.137 | 0.167, 0.165, 0.165 | 0.136, 0.126, 0.115 |
| Arrow | 0.309, 0.328, 0.326 | | 0.316, 0.358, 0.342 | |
| CSV | 0.374, 0.373, 0.375 | | 0.356, 0.355, 0.379 | |
| JSON | 0.374, 0.380, 0.368 | 0.226, 0.262, 0.235 | 0.347, 0.355, 0.345 | 0.478, 0.240, 0.251 |
| Its 90 days: the Go client; native | 1.07, 1.15, 1.19 | 1.43, 1.76, 1.78 | 1.07, 1.10, 1.08 | 2.63, 1.50, 1.90 |
| Arrow | 12.2, 12.9, 11.8 | | 12.8, 12.0, 12.1 | |
| CSV | 38.3, 40.2, 36.6 | | 38.5, 37.2, 35.8 | |
| JSON | 58.0, 59.0, 55.3 | 185, 229, 176 | 59.3, 57.7, 55.0 | 182, 188, 158 |
| A feeder's hour: the Go client; native | 1.26, 0.853, 0.560 | 17.6, 9.32, 4.25 | 1.65, 0.840, 0.536 | 21.8, 8.53, 4.26 |
| Arrow | 22.1, 8.66, 4.61 | | 18.4, 8.39, 4.38 | |
| CSV | 54.5, 27.2, 13.7 | | 57.4, 26.4, 12.2 | |
| JSON | 83.5, 37.1, 19.0 | 193, 98.1, 61.3 | 76.0, 38.2, 17.8 | 224, 106, 66.4 |
| 90 days by hour: the Go client | 0.756, 0.963, 0.855 | | 0.772, 0.977, 1.12 | |
| JSON | 2.69, 3.28, 3.16 | 16.8, 17.9, 18.7 | 2.71, 3.22, 3.29 | 17.5, 17.3, 18.0 |
| A feeder's total: the Go client | 32.3, 14.8, 8.68 | | 27.7, 13.4, 8.32 | |
| JSON | 31.3, 16.7, 9.77 | 75.2, 35.4, 19.3 | 32.8, 14.4, 9.96 | 77.0, 31.4, 17.4 |
| Its increase: the Go client | 60.6, 27.7, 18.9 | | 44.0, 22.2, 13.4 | |
| JSON | 71.3, 39.3, 21.1 | 42.8, 26.0, 15.9 | 61.2, 38.7, 19.4 | 61.2, 26.0, 15.0 |
| Its latest: the Go client | 1.18, 0.892, 0.830 | | 1.27, 0.828, 0.771 | |
| JSON | 3.15, 2.16, 1.94 | 50.7, 33.3, 22.5 | 3.11, 2.17, 2.01 | 51.8, 36.3, 27.0 |
| A meter's latest: the Go client | 0.211, 0.213, 0.212 | | 0.257, 0.203, 0.207 | |
| JSON | 0.559, 0.487, 0.513 | 0.166, 0.153, 0.139 | 0.525, 0.498, 0.524 | 0.205, 0.167, 0.137 |
| District batches of 1,000 | 1.67, 1.92, 1.54 | 2.98, 2.52, 2.61 | 2.26, 1.78, 1.90 | 2.85, 2.63, 2.45 |
| 10,000 | 1.17, 1.13, 1.14 | 2.45, 2.38, 2.09 | 1.40, 1.10, 1.05 | 2.35, 2.48, 2.18 |
| Scattered, 1,000 | 3.80, 4.22, 3.71 | 2.89, 2.58, 2.60 | 2.87, 3.50, 3.11 | 2.51, 2.56, 2.71 |
| 10,000 | 1.48, 1.59, 2.13 | 2.50, 2.49, 2.26 | 1.41, 1.92, 1.43 | 2.48, 2.52, 2.17 |
| No feeder: district, 1,000 | 3.63, 3.35, 4.26 | 1.88, 1.71, 1.90 | 3.57, 3.78, 3.14 | 1.73, 2.02, 1.85 |
| 10,000 | 1.80, 1.56, 2.13 | 2.08, 1.81, 1.87 | 1.63, 1.92, 1.85 | 1.90, 2.02, 1.86 |
| Scattered, 1,000 | 3.64, 3.09, 4.48 | 1.91, 1.85, 1.92 | 2.92, 4.74, 4.05 | 2.08, 1.91, 2.02 |
| 10,000 | 1.90, 1.61, 2.29 | 2.22, 2.03, 2.17 | 1.58, 1.89, 1.86 | 1.84, 1.89, 1.88 |
| An import, in seconds | 1.76, 1.95, 1.83 | 1.08, 1.45, 1.28 | 2.04, 2.15, 1.92 | 1.20, 1.43, 1.18 |
| `headline`: p99 of 90 days, ms | 9.3, 12.6, 10.7 | 27, 58, 37 | 14.4, 13.4, 9.6 | 33, 61, 29 |
| Of a feeder's past hour | 96, 94, 62 | 188, 185, 151 | 65, 57, 44 | 213, 207, 148 |

**The ratio for a meter's 90 days went from [0.21 to 0.56](figures-of-version-6.md#beside-the-peer) to 0.65 to 0.75,** with no change in our cost against 0.6.0's. The peer's export took 1.4 to 2.6 ms here, and 2.5 to 7.1 then.
The method differs in one way: every raw answer is now checked, where one in a hundred was. That takes more of the shared cores for the driver.

## SQL, Python and imports

The three ran at once, after each run of `calm`. The month had 10,000 meters, half of what it had before, to fit the time.

| | ba2329d8 | 0.6.0 |
|---|---|---|
| Meters' maxima: CPU, s | 0.55, 0.60, 0.52 | 0.66, 0.50, 0.53 |
| Monthly energy | 2.18, 2.18, 1.92 | 2.20, 2.05, 1.97 |
| The bill | 2.34, 2.52, 2.04 | 2.42, 2.27, 2.18 |
| Transformers' peaks | 2.87, 2.69, 2.79 | 2.77, 3.00, 2.74 |
| Meters' peaks | 0.90, 0.89, 0.76 | 0.75, 0.81, 0.75 |
| Gaps | 1.05, 1.04, 0.93 | 1.01, 0.99, 0.92 |
| DuckDB's gaps, beside each | 2.24, 2.26, 1.91 | 1.07, 2.17, 1.05 |
| The month as Parquet | 18.1, 17.8, 17.8 | 17.9, 17.8, 18.3 |
| Python's `daily` mix, ms: the package | 2.96, 3.14, 3.35 | 3.11, 3.00, 3.37 |
| From a gateway | 4.92, 4.82, 5.87 | 6.03, 6.65, 6.16 |
| Importing Parquet, s | 3.50, 4.05, 3.62 | 3.43, 3.13, 2.94 |
| The command's CPU | **15.5, 16.7, 15.5** | 10.2, 9.8, 9.0 |
| The nodes' | 7.8, 9.8, 8.4 | 8.9, 8.8, 6.7 |
| Importing CSV, s | 5.61, 6.04, 6.20 | 6.34, 5.88, 5.15 |
| The command's CPU | 20.2, 21.1, 21.3 | 21.9, 20.1, 18.1 |
| The nodes' | 9.8, 9.8, 10.3 | 9.9, 9.0, 9.3 |
| A restore, s | 2.24, 2.34, 2.40 | 2.17, 2.37, 2.74 |
| The nodes' CPU | 9.9, 10.1, 11.0 | 9.4, 10.7, 13.3 |

## After the last fixes

Commit 5b44fbd3 took three turns with 0.6.0 at `calm`, `outage`, `switch` and `pause`, on seeds 7301 to 7303. It then took three with the first complete version at `calm`, on seeds 7311 to 7313.
Each had its own driver and client. Cells give the seeds in order, and a void run is in brackets. **Three of the 30 runs were void:** one of ours, and two of 0.6.0's. None was repeated, and no checked answer was wrong.
The cores waited 2.0 to 4.4 s in all for the host in a turn of 200 s, and 0.2 to 4.6 s in one of a minute.

### What the fixes cost in the end

Ratios are taken seed by seed, of sound runs only, and are of all changes together. None of these runs was profiled.

| measure | against 0.6.0 | note |
|---|---|---|
| `calm`: server cores | **1.51 to 1.59** | As at ba2329d8, so the later fixes cost nothing that three runs can show. |
| Its writes' median; their p99 | 0.27 to 0.28; 0.77 to 1.15 | The p99 of 1.8 times did not come again. |
| Its queries' medians; their p99s | 1.1 to 1.35; 0.7 to 1.1 | |
| Its slowest query; its slowest write | **1.45 to 2.3; 1.4 to 2.5** | Not traced |
| `outage`: server cores | **1.27 and 1.43** | |
| Its live writes' median; their p99 | 0.74 and 0.44; **1.9 and 2.0** | Not traced |
| `switch`, on the seed that both serve whole: server cores | **1.2** | One run |
| The median of its increases; totals; live writes | **1.2; 1.8; 1.6** | One run |
| `pause`: the slowest query | **1.5 to 2.3** | Not traced |

### Calm

Every query was on time, no call failed, and all 138 to 147 million points were read back.

| | 5b44fbd3 | 0.6.0 |
|---|---|---|
| A meter's hour: median; p99, ms | 2.4, 2.4, 2.4; 8.6, 8.8, 8.9 | 1.9, 1.9, 1.8; 11.1, 8.7, 8.7 |
| Its day | 2.3, 2.3, 2.2; 8.0, 7.7, 7.5 | 1.8, 1.9, 1.8; 8.6, 7.9, 8.6 |
| Its 90 days | 4.6, 5.0, 4.6; 12.4, 12.9, 12.0 | 4.1, 4.6, 4.2; 11.7, 13.1, 12.3 |
| A feeder's five minutes | 3.2, 3.3, 3.3; 19.0, 18.0, 20.5 | 2.9, 3.0, 2.8; 28.0, 22.2, 21.4 |
| Its past hour | 2.8, 3.6, 3.0; 9.7, 10.6, 9.9 | 2.4, 3.3, 2.6; 11.4, 10.1, 9.8 |
| A write | 12.9, 12.7, 12.0; 81, 73, 51 | 46.3, 46.6, 43.2; 70, 76, 66 |
| The slowest query | **94, 150, 64** | 51, 64, 44 |
| The slowest write | **210, 126, 105** | 83, 84, 73 |
| Server cores | **7.0, 7.1, 6.8** | 4.4, 4.7, 4.3 |

### The outage

No call failed. Seed 7302 was void for both builds, whose drivers had the most to do there.

| | 5b44fbd3 | 0.6.0 |
|---|---|---|
| A stricken meter's 15 minutes: p99, ms | 46, (131), 57 | 29, (157), 85 |
| A stricken feeder's five minutes | 38, (132), 59 | 21, (120), 60 |
| Its hour | 46, (143), 67 | 26, (126), 75 |
| Any meter's hour | 39, (130), 48 | 22, (136), 72 |
| Its day | 15, (25), 12 | 11, (35), 16 |
| Its 90 days | 21, (33), 16 | 16, (51), 18 |
| Any feeder's five minutes | 31, (112), 67 | 28, (126), 83 |
| Its past hour | 44, (105), 62 | 25, (125), 79 |
| A live write | **138,** (115), **146** | 74, (93), 74 |
| Its median | 34, (22), 18 | 46, (44), 42 |
| Queries on time, % | 99.83, (98.42), 99.57 | 99.96, (98.32), 99.39 |
| Server cores | **8.0,** (7.8), **7.9** | 5.6, (7.1), 6.2 |
| The driver's cores | 5.5, (8.6), 6.5 | 4.8, (8.5), 6.2 |
| Its p99 lateness, ms; over 10 is void | 4.3, (12.7), 3.4 | 3.0, (12.1), 5.1 |

### The switch

| | 5b44fbd3 | 0.6.0 |
|---|---|---|
| Increases that failed, % | **75,** 0, **89** | (88), 0, 96 |
| Totals that failed, % | **27,** 0, **10** | (60), 0, 43 |
| Raw queries that failed | 0, 0, 0 | (865), 0, 210 |
| Those of one meter or feeder on time, % | 98.53, 100, 99.50 | (91.96), 100, 94.76 |
| An increase's median, ms | failed, 83, failed | (failed), 68, failed |
| A total's | 2,302, 27, 1,826 | (failed), 15, 4,329 |
| A meter's 90 days: p99 | 900, 21, 216 | (2,142), 20, 2,453 |
| A live write: median; p99 | 33, 39, 53; 160, 84, 141 | (141), 25, 36; (1,055), 91, 460 |
| Server cores, of 16 | 15.6, 10.2, 15.3 | (15.4), 8.5, 15.6 |
| The driver's p99 lateness, ms | 3.1, 2.3, 2.5 | (18.6), 2.6, 9.9 |
| Points written, millions | 286, 117, 309 | (285), 116, 328 |

On full cores, raw queries no longer fail, and far fewer totals do. **Increases still miss their target of 5% on two seeds, and totals miss it there too.**
That is worse than [the runs of the gate](bugs/increases-time-out-after-using-the-cores.md), where at most 42% of the increases failed, and no total.
These seeds may strike more meters than those, but the runs did not print that count, and the two commits never ran on one seed. So a cost of the later fixes is not ruled out.

### A paused node

No query failed, and every point was read back. The slowest query took **181, 199 and 171 ms,** and 0.6.0's took 80, 113 and 116. So the target of 100 ms is missed in all three, where 0.6.0 missed it in two.
Only the maximum of the pause and the 3 s before it was kept, so we cannot tell in which it fell. The summary may leave out the one second after.

### Beside the first complete version

All six runs were sound, no call failed, and all 138 to 142 million points were read back. Every query of 5b44fbd3 was on time. The driver of [c53c559](baseline.md) does not report that.

| | 5b44fbd3 | c53c559 |
|---|---|---|
| A meter's hour: median; p99, ms | 2.6, 2.4, 2.6; 11.2, 9.3, 9.6 | 16.2, 4.7, 9.9; 112, 370, 88 |
| Its day | 2.3, 2.3, 2.3; 8.4, 7.9, 8.2 | 14.3, 4.4, 9.2; 105, 391, 84 |
| Its 90 days | 4.7, 4.5, 4.8; 13.5, 11.1, 11.4 | 16.2, 6.5, 11.4; 101, 316, 79 |
| A feeder's five minutes | 3.6, 3.4, 3.5; 24.3, 20.0, 20.3 | 15.9, 8.6, 11.6; 96, 348, 66 |
| Its past hour | 3.9, 3.4, 3.0; 12.3, 10.3, 10.7 | 20.0, 10.1, 11.8; 97, 291, 85 |
| A write | 14.9, 13.8, 15.0; 79, 66, 115 | 63.7, 21.2, 37.9; 245, 664, 231 |
| The slowest query | 100, 107, 35 | 208, 695, 208 |
| The slowest write | 99, 109, 214 | 297, 841, 380 |
| Server cores | 7.2, 7.2, 7.5 | 13.9, 11.1, 13.3 |

The job takes **0.52 to 0.65 of the first version's server CPU.** A query's p99 is at most a third of that version's, and a write's at most half.
We had expected most of its queries to fail, as they did in [two calm runs of three](figures-of-version-6.md#the-runs) before. Those hosts withheld far more time, so this is the fairer comparison.

## Not measured again

- Five years of history. The manual keeps those figures, and says that they are 0.6.0's.
- Overload over HTTP and a slow disk, which were [last measured](figures-before-version-6.md#overload) before version 6.
- The peer's jobs, SQL, Python and imports, after the last fixes. The manual has ba2329d8's.
