# A burst on one feeder

## The problem

In an outage everyone asks about the same feeder, which three keepers hold. The target is three times their rate within 30 s, given idle one-core nodes.
`meterlab bench --hot-feeder` ([method](../docs/benchmarking.md#a-hot-feeder)) measures both rates in one run. Its first run showed two faults: the cluster
[collapsed](overload.md) under the excess, and splitting for load cut the feeder into 11 ranges. Ranges never merge, so each of its queries would make 11 scans for good.

## The designs

The patches in `experiments/hot-feeder` apply to commit 3f1fec3. `alone.patch` holds the feeder on its first keepers, as the cache's patch does.

| design | what it is |
|---|---|
| Finer splits (`splits.patch`) | The feeder is split for load like any range. |
| Extra keepers (`keepers.patch`) | Any number of keepers with no vote, each making the usual read check. With an hour of history they copy it all, so keeping only recent data was not built. |
| Gateway cache (`cache.patch`) | Every read makes the read check and sends the log index of its copy. If the keeper has applied no more, it sends no points. |
| **Fan-out** (shipped) | [Five keepers first, and halves only while those are busy.](../docs/balancing.md#a-burst-on-one-feeder) It changes policy only, and no protocol. |

## Results

Sixteen one-core nodes and the driver on one 32-core AMD EPYC virtual machine; 70,000 meters of three channels; the `outage` kinds on a feeder of about 1,500 meters,
with its live readings and backlog; four clients; 99% of feeder answers left undecoded. One run each, offered four times the run's own first rate.

| thousands of queries served a second | first three keepers | 5 to 10 s | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | ranges at the end |
|---|---|---|---|---|---|---|---|
| Fan-out | 7.4 | 9.1 | 14.5 | 20.2 | 27.6 | 25.3 | 8 |
| Finer splits | 9.7 | 14.4 | 27.5 | 26.7 | 26.7 | 26.6 | 17 |
| Extra keepers | 9.2 | 13.3 | 13.1 | 10.6 | 6.7 | 4.5 | 1 |

The driver began 1% of requests 13 and 15 ms late in the first two, so their waits are void; their counts stand. In the third it ran out of CPU, and **that row does not measure the design**.
It did have 14 keepers after 5 s, the quickest of all. We did not find why the driver suffers more there, as it did in all three tries.

Fan-out reached 3.4 times its own first rate, and splits 2.75. But the first rates should be equal, and the host disturbed fan-out's. Against the best of the three, fan-out reached 2.6 to 2.85.
**So the target is met by the letter in one run, and is not shown.** Both designs ended with 14 of 16 cores in use, so more nodes are needed to tell them apart.

The cache needs no time to spread, so it was measured by closed loops for 2 s, on the first three keepers:

| gateways and collectors | thousands a second |
|---|---|
| 100, district | 46.9 |
| 3,000, district (2 s is too short to fill so many caches) | 11.7 |
| 100, scattered in batches of 50 | 7.2 |

With one channel, where three keepers served 13 to 14 thousand, it gave 104 thousand for one gateway and 77 thousand for 100. The other three designs could not be measured with one channel:
the driver gave way at about 45,000 offered. Splits had reached 2.65 times by then, and fan-out 1.8, in a run whose host was badly disturbed.

## The choice

No design won outright. Where it hits, the cache is far the best: five times or more, at once, with no copying. But any write to the range empties it, so scattered collectors leave it nothing,
and the benchmark flatters it with windows that are equal for 10 s, where a real `--last 5m` never repeats. Fan-out works on any traffic, and serves what splits do with half of the permanent ranges.
It is about 10 s slower to get there, and it cuts no feeder for a burst that five keepers can serve. We shipped that.

## Wrong guesses

- We expected fewer pieces to serve clearly more. They did not: a feeder's scan costs by its series, and the fixed cost of a piece is small beside that.
- We expected the cache to gain little, since most queries are by meter. They are most of the count, and about a tenth of the cost.
- Reads were priced by their points, which hid that cost. They are now priced by blocks too.

## Not done

A new keeper answers only once it has the range's whole history. These runs had about 2 MB of it. In the balancer's model, ranges of up to 1 GiB reached 15 to 20 keepers in 30 s; that has not been run
on processes. The next thing to build is the cache on the keeper: it would be shared by all gateways, need no change of protocol, and could be emptied series by series.
