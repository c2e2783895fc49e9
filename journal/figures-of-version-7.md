# The figures of version 7

**The problem.** The manual still had 0.6.0's figures, though the write path had been replaced, and totals, increases and import had been mended. The README also left out a void run and most of the peer's wins.
So commit ba2329d8 took turns with 4dd2912e, which is 0.6.0, three times. Each had its own driver and client. [Performance](../docs/reference/performance.md) has the method.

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

## Not measured again

- Five years of history. The manual keeps those figures, and says that they are 0.6.0's.
- Overload over HTTP and a slow disk, which were [last measured](figures-before-version-6.md#overload) before version 6.
- Jobs `outage` and `pause`, whose figures are [0.6.0's](figures-of-version-6.md#the-main-job). Job `switch` has [its own runs](cheaper-switches.md#in-a-burst).
