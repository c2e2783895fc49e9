# A burst on one feeder

## The problem

In an outage everyone asks about the same feeder, which three keepers hold. The target is three times their rate within 30 s, given idle one-core nodes.
`meterlab bench --hot-feeder` ([method](../docs/internals/benchmarking.md#a-hot-feeder)) measures both rates in one run. Its first run showed two faults: the cluster
[collapsed](overload.md) under the excess, and splitting for load cut the feeder into 11 ranges. Ranges never merge, so each of its queries would make 11 scans for good.

## The designs

The patches in `experiments/hot-feeder` apply to commit d5d02b2. All four designs have [excerpts](excerpts.md), which `plain.patch` turns off.

| design | what it is |
|---|---|
| Finer splits (`splits.patch`) | The feeder is split for load like any range. |
| Extra keepers (`keepers.patch`) | Any number of keepers with no vote, each making the usual read check. With an hour of history they copy it all, so keeping only recent data was not built. |
| Gateway cache (`cache.patch`) | On top of fan-out. Every read makes the read check and sends the log index of its copy. If the keeper has applied no more, it sends no points. |
| **Fan-out** (shipped) | [Five keepers first, and halves only while those are busy.](../docs/internals/balancing.md#a-burst-on-one-feeder) It changes policy only, and no protocol. |

## Making the measurement fair

The first comparison, on 16 nodes, told little: the driver gave way at about 45,000 queries a second, and with extra keepers far sooner. There were three things behind that.

- **A query costs the driver as much as it costs the nodes,** even undecoded: 0.29 ms against 0.30 in closed loops. Excerpts raised three keepers to 20,000 queries a second
  on a feeder of 8,600 series, and 14 cores cannot offer four times that. A larger feeder does not help, since both sides pay by the byte.
- **Once behind, it never caught up.** In three such runs 20, 38 and 68% of its CPU was in `runtime.adjustsudogs`. Go 1.26 walks the queue of a mutex whenever it moves the stack
  of a goroutine in that queue, and the collector shrinks stacks. With tens of thousands waiting, that is quadratic. We did not establish which mutex it was. The recorder's,
  which every request took twice, is now a queue; the client now [limits its own backlog](overload.md#a-client-that-is-itself-behind). Neither was rerun at that rate.
- **Extra keepers did not starve the driver.** Run again as at first, they fell to the same 4,500 a second while it used 5 of its 16 cores, and the nodes 14. Of those queries 3,800
  were feeders, where the mix has 30%. Our reading is that the feeder had taken every node, those of the directory too. A feeder query then has 16 keepers to find room on, and
  a meter's directory scan three, so the cheap queries were the ones refused.

So the nodes are now [made four times slower](../docs/internals/benchmarking.md#a-hot-feeder), and there are 20. The driver then needs 6 of its 12 cores. Feeder windows slide with the clock.

## Results

Twenty slowed one-core nodes and the driver on one 32-core AMD EPYC virtual machine; 70,000 meters of three channels; the `outage` kinds on a feeder of 1,595 meters,
with its live readings from district collectors and its backlog; eight clients. Each run is offered four times its own first rate. One run each, at 10c442b, with no wrong answer.

| thousands of queries served a second | first three keepers | 5 to 10 s | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | of them feeders | ranges, keepers |
|---|---|---|---|---|---|---|---|---|
| Extra keepers | 6.1 | 17.4 | 20.2 | 23.4 | 24.3 | 21.5 | 6.9 | 1, 19 |
| Gateway cache, 100 gateways, equal windows | 6.5 | 13.9 | 15.6 | 17.4 | 21.7 | 22.1 | 6.2 | 2, 8 |
| Finer splits | 5.9 | 9.6 | 13.0 | 15.3 | 15.4 | 14.4 | 2.0 | 12, 11 |
| Fan-out (the host disturbed its first rate) | 3.6 | 9.3 | 12.9 | 13.4 | 13.0 | 14.2 | 4.3 | 3, 12 |
| Fan-out without excerpts | 2.1 | 2.4 | 3.3 | 3.9 | 5.6 | 4.4 | 0.9 | 2, 9 |

In these runs the balancer's prices were four times too low for the slowed nodes, and the slowing itself kept idle nodes a third busy. Both hold back fan-out, and the cache on top of it.
With extra keepers the driver began 1% of requests 22 ms late, so that run's waits are void; its counts stand.

With both put right (d5d02b2), on seeds 1 to 3 and feeders of 1,400 to 1,600 meters:

| served from 25 to 30 s | first rate, thousands | times that | feeder queries alone | ranges | keepers |
|---|---|---|---|---|---|
| Fan-out | 4.9, 4.8, 4.2 | 2.84, 3.07, 2.99 | 1.6, 2.1, 2.1 | 6, 5, 5 | 14, 13, 13 |
| Extra keepers (two seeds) | 4.4, 5.4 | 4.0, 4.0: all that was offered | 4.0, 4.0 | 1 | 15, 19 |
| Fan-out with lower thresholds and shorter waits (two seeds) | 5.1, 5.6 | 2.6, 2.8 | 1.4, 1.4 | 7, 9 | 14, 17 |

The host disturbed fan-out's first and third runs and the first with lower thresholds; two more of fan-out were disturbed too, and their figures were not kept whole.
In all but two of these seven the driver began 1% of requests over 10 ms late, so their waits are void. No answer was wrong. Splits and the cache were not run again.

## The choice

**Extra keepers win, and are not shipped. Fan-out, which is, misses the target:** it reaches three times in one run of three, and then only by serving more than its share of cheap queries.
Its logs show why. Its first move comes 5 to 7 s into the burst, it moves one seat of a range at a time, and each halving adds a scan to every feeder query. Hurrying it only made more pieces.

Extra keepers passed three times within 20 s in all three runs, in the mix that was offered, and cut nothing. But the prototype never drops a keeper. A seat with no vote also touches splits, the floor,
recovery and repair, and has been through neither the simulator nor a fault run. That is the next thing to build, and it must leave room on the directory's nodes.

What shipped is excerpts, which raised the first keepers' own rate from 2,100 to about 6,000 on these nodes at 10c442b. The target counts that against us, since it raises the base.
The gateway cache reached 3.4 times, in its best case: equal windows, district collectors and only 100 gateways. Earlier, scattered collectors had left it no gain at all.

## Wrong guesses

- We expected fewer pieces to serve more, then measured that they did not, and now they do. While a scan cost by its series, a piece's fixed cost was small beside that.
  With excerpts it is most of the cost, and twelve pieces serve hardly more feeder queries than one did.
- We expected a cache to gain little, since most queries are by meter. They were most of the count, and about a tenth of the cost.
- Reads were priced by their points, which hid that cost. They are now priced by blocks too.
- We blamed the driver for the extra keepers' first result without a profile.

## Not done

A new keeper answers only once it has the range's whole history. These runs had about 2 MB of it. In the balancer's model, ranges of up to 1 GiB reached 15 to 20 keepers in 30 s; that has not been run
on processes. Three times the first rate has not been offered to nodes of full speed, which needs drivers on other machines.
