# Five years of history

**Decision:** ranges grow with the data. Old time is not sealed into ranges of its own.

## The problem

Time sorts last in the key, so a range that reached 2 GiB was cut between meters. A feeder of 1,500 meters gains 4.4 GB a year, and after five
lay in 13 ranges, each of which every live batch and recent query visited. No benchmark had more than minutes of history until `meterlab --years`.

## The options

1. **Let ranges grow.** A rule already cut young clusters at 1/14 of a machine, and 2 GiB overrode it after three months. With a default of 64 GiB it holds up to 900 GB a machine.
2. **Seal old time,** keyed by era first. [The prototype](../experiments/sealed-eras/keyed-by-era.patch) has the driver write each 128 days under feeders of their own.
   That is the layout which sealing would leave. It lacks the sealing itself, late writes into an era and the joining of answers, which could only add to its costs.

`meterlab ops idle feeder-5m`, and `district`, with `--years Y --seed 1 --via client --workers 8 --load 0 --duration 4s --rounds 3`, after 40 s and 15 s of settling. Five nodes and the driver had four cores.
The eight rows ran side by side on an otherwise idle 32-core machine, at a1d3c9c0 with the three commits that end in 4eef3efa. Each cell has three rounds on one cluster. No call failed.

| | years | seats a node | ranges a feeder | CPU, ms: feeder's five minutes | district batch | idle, ms/s a node |
|---|---|---|---|---|---|---|
| New | 0 | 18 | 1.0 | 0.53, 0.52, 0.54 | 4.3, 4.0, 4.0 | 20, 18, 19 |
| Cut at 2 GiB | 1 | 99 | 2.8 | 1.01, 0.73, 0.86 | 5.6, 6.4, 7.1 | 25, 26, 23 |
| | 5 | 389 | 9.7 | 2.39, 2.49, 2.24 | 23.6, 23.3, 20.1 | 167, 119, 136 |
| **Growing** | 1 | 38 | 1.1 | 0.58, 0.61, 0.47 | 3.8, 3.5, 3.4 | 20, 21, 20 |
| | 5 | 39 | 1.1 | 0.58, 0.46, 0.55 | 3.8, 4.3, 4.2 | 21, 18, 18 |
| Growing, but no seat sleeps | 5 | 36 | 1.1 | 0.58, 0.47, 0.64 | 4.1, 4.2, 4.2 | 26, 22, 22 |
| Sealed, cut at 2 GiB | 5 | 421 | 1.0 | 0.53, 0.63, 0.75 | 4.6, 5.9, 5.4 | 55, 50, 50 |
| Sealed and growing | 5 | 62 | 1.0 | 0.60, 0.79, 0.65 | 2.1, 2.4, 3.5 | 22, 31, 29 |

By medians, growing costs 1.05 times a new cluster for both calls, and idles at 0.9 times one year. The target was 1.3. The idle figures at 2 GiB and five years probably include seats that were still moving.
Sealing alone mends the query but not the number of seats. Its cheap batches in the last row probably come from all live feeders sharing a few small ranges.

In the balancer's model, 150 machines have 1,100 ranges after one year and after five. That makes 22,000 for the fleet, in place of 350,000, so a client's cache of 65,536 was left alone.

## What large ranges cost

| cost | what was done |
|---|---|
| A meter is in every window, so deleting it would rewrite its whole range: about 80 GB on three keepers. So would a split whose halves part. | Merges cut a window into a **row** of files of 24 MiB. A delete rewrites one file of each: by calculation about 6 GB, much as at 2 GiB. In the store's scaled test a delete rewrites 5% of the bytes, and a split 3%. |
| A file's bounds take in meters that it lacks, so a meter of one year had five rewritten. | A file is first searched for the points, and spared if it has none. In the store's test, a meter that is back for one reading takes no rewrite, in place of one in each window. A meter of all five years still costs its 6 GB. |
| Deleting neighbours one by one repeats that. | Rewrites of over one file's size wait five minutes for more. Nine deletes in the test make one rewrite. A day's wait would break the promise of ten minutes, and gain little: unrelated deletes seldom share a file. |
| A wide scan would open a thousand files for each reply. | It opens a row's files by turns. |
| A copy arrives in pieces of 32 MiB, each with a file for every window: about 110,000 for a feeder. | Pieces merge while the copy runs. That rewrites them about twice in place of once. |
| The floor stands still during a copy, and writes stopped at 512 MiB of log. | Meanwhile the log may reach a quarter of the range, as it could at 2 GiB. |
| A lost machine has some 22 copies to be made, and chance put several on one machine. | Long copies start at random over a sixteenth of their length, shun machines that are copying, and may go to a witness. |

Minutes to copy a lost machine's 600 GB among 30 in five zones, by `go test ./internal/node/balance -run SeatsStay -v -seeds 3 -shrunk 1`:

| cut at 2 GiB (at `-shrunk 20`) | growing | growing, with copies spread |
|---|---|---|
| 34, 36, 40 | 31, 34, 41 | 18, 21, 29 |

**Not mended:** one range takes as long to copy as it is large, which is 6 to 17 minutes at five years. (That assumed the throttle to be the limit, which held only [later](repair.md#copying-years).) A range that is down to one copy stays so for that long. A burst on an old feeder gets no fourth keeper
in time, where its 13 pieces had spread the load by themselves. Sealing would mend both, since a live range would move in seconds. It was not built, as three keepers proved enough.

## A burst after five years

In the fleet's outage the busiest feeder gets about 19,000 queries a second, by calculation. Here two feeders of 1,825 and 1,446 meters shared 22,500, beside 2,500 `daily` ones. Copying was scaled like the ranges, to 28 KiB a second, so no new keeper became whole in time.
For that the balancer had to reckon copies by `--repair-rate`, where it had assumed the default.

`meterlab bench --pin --nodes 8 --years 5 --seed 7 --mix outage --rate 2500 --clients 16 --burst-at 1s --duration 16s --check-share 0.01`, on copies of one loaded cluster.
Each node had one core of an otherwise idle 32-core AMD EPYC, and the driver the rest. Each cell has three runs, taken in turn. Every query was served, no write failed, and no checked answer was wrong.

| copying | clients follow | p99, ms | within 100 ms plus 150 a million points | server cores |
|---|---|---|---|---|
| 64 MiB/s | no | 53, 75, 43 | 99.8, 99.6, 99.9% | 5.5, 5.9, 5.9 |
| 28 KiB/s | no | 50, 78, 52 | 99.9, 99.4, 99.9% | 5.9, 6.0, 6.0 |
| 28 KiB/s | yes | 18, 20, 20 | 99.9% in each | 5.5, 5.4, 5.5 |

Five of the six runs with no following were void, as the driver was 11 to 23 ms late at its p99. That counts against the store in those waits. An earlier try left the driver eight cores, which it filled, and showed nothing.
The busier feeder had about three quarters of the fleet's worst rate, on keepers of one core. A higher rate was not tried. If one needs more, the next step is to copy the newest hours first, and let a keeper with a hole answer for those.

## What else grew with the files

`go test ./internal/storage/store -run none -bench ManyFiles`: 25 stores of 1,000 files in memory, three runs in turn on a busy machine.

| | b994b873 | now | how |
|---|---|---|---|
| Looking for dead parts of all files, after splits | 10.4 to 11.3 s | 8 to 10 ms | Each file lists its uses. |
| Verifying all | 5.1 to 5.8 s | 0.17 to 0.20 s | The same |
| A store's status, at each tick | 1.8 to 2.2 µs | 0.05 µs | A view remembers that its files are sound. |
| Starting a scan of the present | 3.2 to 4.6 µs | 0.6 to 0.8 µs | It finds the first layer by bisection. |

The folder of points was listed four times in 2 s, and three times more in 5 s for its stamps. The audits now wait 4 ms for each file, and the stamps take one listing.
That one still grows with age, and the scaled shape has too few files to show it: it should be 3 to 5 ms/s at 25,000.

## The idle node

A quiet seat runs its timers twice a second. That alone saves 4 of 22 ms/s above. A later profile of five resting nodes, at 14 ms/s each, gave 30% to the scrub, 12% to the scheduler,
9% to listings, 7% to housekeeping and under 4% to the rest of the tick, the tree included. So the housekeeping and the tree still visit every seat: with 38 there is little to gain.
The scrub is dearer on these thin blocks than on real ones, and slowing it would leave damage unfound for longer.

## Wrong guesses

- We expected to need a new rule for splitting. The default was the whole of it, and the work was all in what that cost.
- We meant to draw a feeder's pieces together. A feeder is now cut only when it is too large or too hot for its machines, so the pieces are merely no longer driven apart.
- The first bug planted in the gathering of deletes changed nothing that mattered, so nothing caught it.

## At full size

Rows of files were later run on five processes, with 30 million points (210 MB) in one range: corrections, deletes that gathered, kills in mid-merge,
a wiped keeper that was killed during its copy, `purge --wait`, and splits into over 20 ranges. Every point was read back 16 times a run, and was right in all four runs.
The first made no row, as no hour held 24 MiB. A copy of that size has too few pieces to merge while it runs, so the last run lowered that bound to two rows.
