# The final figures

**The problem.** The manual mixed runs of many commits, crowded cores and an untuned peer. So one commit, fb7c8ea8, was measured by [one script](../experiments/figures/run.sh).
This entry sets its results against each target. A target counts as met only if every run meets it.
[Performance](figures-before-version-6.md#performance) has the method, and the results of [a later commit](#measured-again) where there are any.

## The runs

| jobs | seeds | notes |
|---|---|---|
| `calm` and `outage`, in turn with abbebab | 8301 to 8303 | None was void. |
| The same with c53c559 | 8311 to 8313 | `outage` had `--collectors district --burst-at 10s --duration 25s`. All three of c53c559's were void. In the calm before, its kinds' p99s were 11 to 20 ms on 7.9 to 8.7 cores, against 5.3 to 16 on 2.7 to 3.2. |
| `whole-district`, `write-wait`, `many-ranges`, `pause`, `ages` | 8321 to 8323 | `ages` had `--settle 35s`. All three of `whole-district` were void. |
| `queries`, `writes`, `import` and `headline`, with `--peer`; `analyst`, with `-meters 2500 -every 10s` | 8301 to 8303 | Three sets ran at once, on four cores each, while other work loaded the other 20. |

The idle machines had AVX2, and the busy one AVX-512. The idle ones could install only VictoriaMetrics 1.79, which we judged too old to be a fair peer.

**Trials that went badly,** while the script was being written, at b8a848db:

- The first `outage` began 3 s after loading, on a host that withheld a fifth of the CPU. **85% of its queries failed** in the 5 s that it lasted. A second had less history, 10 s of settling and a host that withheld less: none failed, and 96.5% were on time. Both were void.
  We kept the load, and the six final runs, on hosts that withheld almost nothing, failed none. That points to the host or the short settling, but proves neither.
- On that first host, `many-ranges` with 2 s of settling failed 68 of 1,600 scattered writes, and c53c559 failed over 40% of its calm queries.
- One `pause` had a query of 90 days that took 237 ms. We did not find why.

## After the last fixes

Commit 95adf3b3 took turns with abbebab on an idle machine, on seeds 9101 to 9103. Cells give the three in order. In `calm` no call failed, no answer was wrong, and every point was read back.
Our first run was void, as its driver fell behind. It is also the one from which the host withheld most.

| | 95adf3b3 | abbebab |
|---|---|---|
| `calm`: p99 of the best kind of query, ms | **55**, 9.3, 8.7 | 20, 28, 84 |
| Of the worst | **85**, 19, 18 | 41, 41, 114 |
| Of a write | **314**, 47, 45 | 103, 94, 210 |
| Server cores | 6.7, 5.7, 5.4 | 6.9, 7.4, 7.7 |
| Cores for 1,000 queries a second of a meter's 90 days, over 5 s | 2.10, 1.74, 1.67 | 2.14, 2.51, 2.12 |
| For 100 district batches a second of 1,000 lines | 1.64, 1.34, 1.60 | 1.64, 2.13, 1.62 |
| Seconds that the cores waited for the host | 318, 28, 1 | 45, 24, 85 |

## Writes

| measure | target | result | met |
|---|---|---|---|
| 40 million scattered meters on 16 servers | p99 of 250 ms on 16 cores | See [scaling](figures-before-version-6.md#scaling). That rate from 4 million meters, on one machine: 234 to 464 ms on 13.5 to 16.2 cores | no |
| Scattered against district CPU, over 150 ranges | 1.5 | 1.42, 1.55, 1.40. The first rounds gave 0.97 to 1.17, as districts were still dear | in two of three |
| The same on 100 and 1,000 machines | 2 | Not measured again: [real networks](waves-on-real-networks.md), [couriers](couriers.md) | |
| District lines against the peer: 1,000; 10,000 | 0.4; 0.25 | 0.71, 0.77, 0.87; 0.43, 0.30, 0.53 | no |
| Scattered, 10,000 | 0.4 | 0.59, 0.61, 0.51 | no |
| No feeder against one, district: 1,000; 10,000 | 2 | 2.3, 2.9, 1.3; 1.8, 2.7, 2.4 | no |
| The same, scattered | 2 | 0.9 to 1.0; 1.6 to 1.7 | yes |
| Median wait at 500 batches a second | 4 ms | 3.85, 3.70; 4.08, 4.17; 4.04, 3.72 | in three rounds of six |
| Lines saved at twice and ten times capacity | 90% | Not measured again: [cheap refusals](cheap-refusals.md) | |
| `import` against the peer's | level | 1.65, 1.56, 1.57 times as long | no |

## Reads

| measure | target | result | met |
|---|---|---|---|
| The burst on 16 servers | 99% on time from the tenth second | See [scaling](figures-before-version-6.md#scaling). One driver's share on one machine: 100%, in three void runs, with no server killed | |
| The calm p99, its cores, and Arrow at the full rate | | Not measured here: [scaling](figures-before-version-6.md#scaling), [the calm wait](calm-wait.md) | |
| HTTP at twice and ten times capacity | 90% | Not measured again: [handshake floods](handshake-floods.md) | |
| Times less CPU than the native export: 90 days; a feeder's hour | 5; 12 | 1.04, 1.37, 1.30; 5.6, 4.7, 5.6 | no |
| A meter's hour as JSON, against the peer | 0.8 | 1.91, 1.67, 1.35 | no |
| A feeder's total; its increase | 0.25; 0.5 | 0.40 in each; 0.97, 1.25, 1.02 | no |
| p99 beside one slow disk | 2 | Not measured again: [slow disks](slow-disks.md) | |
| Slowest query beside a paused node | 100 ms | 28, 12, 65 | yes, but for the trial above |

The targets were set when abbebab had been measured at 0.6 of the peer for batches of 1,000, and at half for 90 days. Those ratios look better than today's, but came from another driver, machine and build of the peer.
abbebab was not run beside the peer again, but [in turn with the final code](#after-the-last-fixes) it was no cheaper at either.

## Age

| measure | target | result | met |
|---|---|---|---|
| Five years against new: a district batch; a feeder's five minutes | 1.3 | 0.96, 0.89, 1.10; 0.99, 0.87, 0.92 | yes |
| Idle CPU, five years against one | 1.3 | 1.14, 1.12, 1.37, each from 4 s | in two of three |
| [Zones](zones.md), [rolling upgrades](rolling-upgrades.md) and [1,000 machines](scaling.md) | | Not measured again | |

## SQL

| measure | target | result | met |
|---|---|---|---|
| Bytes that reach the gateway | under 1% | 0.02 to 0.43%, but the top 100 by `increases` sent 0.37, 0.45 and 1.84% | in six jobs of seven |
| CPU against the quicker peer | half | 0.13 to 0.33 for the percentile, voltage by means and top 100 by subtraction; 0.43 to 1.09 for the rest | in three of seven |
| The same for readings each minute, one run | half | In the manual's order: 0.62, 0.85, 0.91, 1.94, 1.45, 1.05, 0.28 | in one of seven |
| A prepared statement against JSON | level | 0.84, 0.92, 0.91 | yes |
| Small queries' p99 beside a fleet-wide one | twice | 0.9 to 2.6 | in 15 cases of 18 |

## Measured again

| commit | jobs | seeds | notes |
|---|---|---|---|
| a05b9e4e | `calm` and `outage`, in turn with abbebab | 9441 to 9443 | The cores waited 1 to 19 s for the host in each. Only abbebab's second `outage` was void. |
| a05b9e4e | `calm`, in turn with c53c559 | 9451 to 9453 | None was void. On this quieter host ours took 7.0 to 7.5 cores. Its `outage` was not run again. |
| a05b9e4e | `queries`, `writes`, `import` and `headline`, with `--peer` | 9431 to 9433 | One at a time on four cores, at a load average of 36 to 91, with folders in memory. |
| 6b63188a | `slow-disk` with `--duration 24s`, `whole-district`, `many-ranges`, and `pause` beside `write-wait` | 9421 to 9423 | See below. |

**The main job has become dearer.** At fb7c8ea8, `calm` took 5.0 to 5.8 cores and `outage` 6.9 to 7.4, a fifth and an eighth less than abbebab. They now take 6 to 31% more than abbebab.
In return a write's median fell from 26 to 36 ms to abbebab's 17. [Level waves](level-waves.md) made that trade.

Against the peer, by seed: `import` took 0.94, 1.29 and 0.89 times as long. District lines with no feeder cost 1.2, 2.3 and 2.4 times those with one in batches of 1,000, and 1.6, 2.6 and 2.3 in batches of 10,000. Scattered ones cost 1.2 to 1.8 times.
The increase's ratio looks worse than before only because [these runs were at dusk](beside-the-peer.md#an-increase-at-dusk), where the earlier code took 3.5 to 4.6.

### On a host that withheld its cores

In each run of about two minutes, the 32 cores waited 500 to 1,600 s for the host. No older commit ran there, so these neither show a regression nor rule one out.

- `whole-district` collapsed three times of three. Its driver was 0.6 to 8.7 s late, 94, 41 and 74% of the queries failed, and so did writes in two runs. The servers used only 3 to 6 cores.
  A smaller one on four starved cores failed 88% of its queries with d46c6303, and 85% with the new code beside it.
- `many-ranges` failed scattered writes in four phases of six, up to two thirds of them, and district ones in one. The scattered p99 was 0.3 to 9.7 s. Its first run took so long that the next two jobs were cut off.
- `write-wait` had medians of 5.8 to 11 ms.
- The slowest query beside a paused node took 93 and **145** ms, against 49 and 60 just before the pause. The target is 100.
- `slow-disk` has its own control, and met its target in every period, the first included. The sound cluster's p99 for queries was 28 to 270 ms, so a small effect could hide there. Two runs of three were void.
