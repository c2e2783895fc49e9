# The figures of version 6

**The problem.** The manual mixed runs of eight commits, most on crowded cores, and no cluster had been timed on more history than its memory held.
So everything was measured again on a machine that ran nothing else. [Performance](../docs/reference/performance.md) has the method and the results. This entry lists every run, and sets the results against the targets.

## The runs

All were on 32 AMD EPYC cores. e91e0900 is release 0.5.0. It was built with today's `internal/lab/bench` and its own client, so no gain below is the driver's. c53c559 used its own driver.
*Withheld* is the seconds that the cores waited for their host, in a run of about a minute.

| commit | jobs | seeds | notes |
|---|---|---|---|
| 6d9e1bc8 | `calm`, in turn with e91e0900 | 6001 | Before pacing by credit. Both took 8.3 cores, with a write's median at 16 and 17 ms. So nothing else in version 6 had changed the job's cost. |
| 6d9e1bc8 | `switch` | 6001 | **Void, on 15.6 of 16 cores.** 88% were on time. 93% of the increases failed, half of the totals, and 0.6% of the rest. |
| 6d9e1bc8 | `raw`, `reduced`, `month` | 6010 to 6012 | Trials of the scripts. `raw` failed, as today's driver cannot start c53c559. `month` was cut off at 400 s, with no result. |
| c0795052 | `history.sh`: one load, `repair` and `long` three times, `backup` and `restore` once | 6101 | The third `long` began while seats were still moving, and is the worst. Stored figures have changed their version since. |
| c0795052 | `reload.sh`, on all 32 cores | | Parquet took 378 ns a point in the command and 474 on the nodes, and CSV 808 and 388. |
| f4ddcde5 | `reload.sh` three times at once; `BenchmarkRepair` three times; `BenchmarkLargeDisk` | | A restore of those 31 million points made 9.5 to 11.6 million a second. Each copy was timed for 2.5 s, and so not compared with its source. |
| f4ddcde5 | `pause` | 6021 | The slowest query took 111 ms, and 98 just before the pause. |
| f4ddcde5 | `switch` | 6001 | 89% were on time. **93% of the increases failed,** 55% of the totals, and 0.4% of the rest. |
| dcf46460 | `calm` and `outage`, in turn with e91e0900 and c53c559 | 6201 to 6203 | See below. The code differs from 9bf04bf0's only in how exchanges are read. |
| dcf46460 | `raw`, `reduced` | 6210 to 6212 | `raw` failed again, for the same reason. |

| by seed | dcf46460 | e91e0900 | c53c559 |
|---|---|---|---|
| `calm`: withheld | **380**, 88, 49 | 61, 39, 244 | 278, 8, 179 |
| Server cores | 5.4, 5.7, 4.7 | 8.4, 7.6, 8.1 | 13.4, 13.7, 14.6 |
| A write's median, ms | 92, 54, 49 | 23, 15, 32 | failed, 109, failed |
| Queries that failed | none | none | all, none, 90% |
| `outage`: withheld | 87, 28, 41 | 75, 65, 40 | 58, 126, 69 |
| Server cores | 6.1, 6.0, 6.6 | 8.7, 8.9, 9.3 | 14.4, 11.2, 14.4 |
| The driver's cores | 6.5, 6.9, 6.8 | 8.5, 9.1, 9.0 | |
| On time, % | 96.9, 99.7, 99.66 | 94.26, 99.57, 96.45 | 76 to 88% failed |
| The driver's p99 lateness, ms; over 10 is void | 38, 4, 7 | 31, 11, 20 | 85, 2,318, 78 |

**One regression:** a scattered write's median is two to three times what it was. [Pacing](pacing.md) bought a third of the CPU with it, and had expected 9 ms for a fifth.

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
