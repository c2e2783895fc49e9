# The rebuilt system on separate machines

Writes, copies and overload control were rebuilt on one 32-core machine, which can carry a tenth of the utility's writes or a sixteenth of its burst.

## The questions, written before each run

**16 servers and 16 drivers of eight cores.** Nothing smaller can offer the whole load: the drivers alone needed 82 cores for the burst, and its bytes must cross a network.

1. Do 16 clients fill their copies of 800,000 meters within ten seconds, and is the burst then on time, also with two servers killed?
2. Are scattered lines from 40 million meters all saved, at what p99, and on how many cores beside districts'?
3. What are the calm p99 and the servers' cores at 20,000 `daily` queries a second, against the bare network's?
4. Can gateways on the readers' machines serve all of those as Arrow?

**100 one-core machines, with a tenth of the load.** As processes, 100 nodes share 32 cores with their driver and a packet is nearly free, so they cannot show this.

5. Do gatherers and clients hold where a packet costs 100 µs of the only core, while 2% of the machines fail?

**1,000 of them,** only once those 100 hold.

6. Does a machine's cost stay level, and what is the busiest node?

No more than 500 were to be had. **500, with half of the load,** can still answer that for a fivefold growth, and this, which 100 cannot:

7. Every gatherer hears from every batch. Does one core bear 400 batches a second, where 100 machines gave it 80?

It did not. **300,** as 500 could not be had again, once a model of that fleet had collapsed in the same way and been mended. The collapse does not show on 100, and the model only assumes what a packet costs.

8. With couriers, are all 240 batches a second saved, how soon does the start's backlog drain, and what does the busiest machine send? Does the code without them collapse there?

They were saved, but the burst failed, with every one-core driver saturated. **350 one-core servers and ten drivers of eight cores** is the size that collapsed, and takes the drivers out of the question.

9. Do couriers hold 400 batches a second there? Is the burst served when a few large clients ask, and do writes now keep their share in it?
   The first try was void, with a tenth of the meters never loaded, so it is asked again with more time for loading.

The outage failed there too. The counters of those runs then showed two causes, and a model that prices messages was mended of both.
**300 again,** as it is the smallest cluster that collapsed, and the last model was too kind.

10. Once keepers space their callers and do not refuse them, is the outage served with its writes? Is what remains the servers' cost or the drivers'?
11. Once a new meter delays only its own batch, what is the calm write p99, and does a batch fail when servers are killed?

With both changes even the calm writes collapsed, on hosts that withheld more of the cores than before. So each is run alone, on the same machines, as the other's control.

12. Which of the two, if either, is at fault, and what does each gain by itself?

Neither was: the old writes collapsed on those hosts too. Each change held its own half, and the other half failed. **300 once more:**

13. With both, do the writes survive the outage? And does a cold start, with every meter new, drain by itself?

They survive. **16 servers and 16 drivers again,** since reads, gatherers and doors have all changed, and nothing smaller offers the whole load.

14. Questions 1 to 4. Did spacing callers cost a few large machines anything?

**1,000 one-core machines,** now that 300 hold. Only that size puts the whole utility on small machines, with 800 batches a second and 299 clients.

15. Question 6, and are 20,000 `daily` queries a second on time there while 2% of the machines fail?

Again no more than 500 were to be had, so that stays unanswered. **350 servers and 16 large drivers** is the size at which even calm writes last failed.

16. Does it hold now, at the cost for each machine that 210 had? Is the outage on time once the drivers have room?
17. The cold start saved nothing on 210, and is mended in the model. Does it drain?

## Every run

The machines are virtual, and differ in speed by up to a half. A tunnel on each one's own cores carries its traffic, and the host throttles one that is about two thirds busy.
Each run had a fresh store, TLS, five zones and default settings. The commands are in [scaling](figures-before-version-6.md#scaling).

| commit | machines | load | outcome |
|---|---|---|---|
| 64309f2 | 32 | 20,000 `daily` | All served, 92 to 98% on time, at a p99 of 41 to 113 ms on 27 cores. The bare network's p99 was 29 to 690 by driver, and 46 at the median one. |
| | | The burst | **Collapsed for all 60 s:** 60,000 of 200,000 served, and 6% on time. No write failed. |
| | | Scattered lines | **Collapsed:** about 45% saved, on 30 of 128 cores |
| | | District lines | Void, as four drivers missed the start. The other 3 million points a second had a p99 of 36 to 44 ms, on 8 cores. |
| | | Arrow through gateways | Void, as three drivers loaded nothing; the answers that it called wrong were for their meters. Half of the load was served. At all of it, a third of the writes failed. |
| | 100 | A tenth, by district | Held: a p99 of 32 ms against the bare network's 15. Of the burst, 90% and then 98% were on time. A recorder that we started by mistake wrote into three of its feeders, which made 54 answers count as wrong. |
| | | A tenth, scattered | Void: that recorder wrote into the new store first. |
| 38e630a | 32 | 20,000 `daily` | All served, 96 to 98% on time, at a p99 of 42 to 52 ms on 27 cores |
| | | The burst | 90% served, and 77 to 87% on time from the tenth second. Twelve drivers were over 99.9% on time, and **two never caught up**. 47 writes failed once two servers were killed. |
| | | Scattered lines | **A bad first 35 s,** in which 55 batches were given up. Then all were saved, at a p99 of 580 ms on 20 to 23 cores; one more was given up when two servers were killed. |
| ff5a83a | 100 | A tenth, scattered | **Did not hold.** Write p99 was 1.6 s alone and 3.3 s beside queries. In the burst a third of the batches were given up, and 10 to 16% of queries were on time. Eight drivers' reports and the record were lost. |
| 96ca10a | 32 | The burst, scattered lines, and Arrow | [Below](#earlier-figures). Two deliberate repeats of saved batches met the killed servers, and count as errors in the report. |
| 9621947 | 100 | A tenth, scattered | [Below](#earlier-figures). Its hosts took half as much from it as from the run before, so not all of the gain is ours. |
| e451b95 | 500 | Half, scattered | **Collapsed,** from the first measured second. See below. |
| 9075130c | 300 | 12 million meters, scattered | [Below](#earlier-figures). We gave the machines back without running the old code, so the couriers' own gain is shown only on 350 and in the model. |
| efc5c0df | 361 | Half, scattered | **Void:** we allowed 170 s for loading. Four of ten drivers were late, and a fifth gave up after a request had failed for too long. With its tenth of the meters mostly unknown, **about 1% of half the load's batches were saved.** See below. |
| 3697ae3a | 361 | The same | [Below](#earlier-figures). Loading took 235 s. |
| Drafts of both | 300 | 12 million meters, scattered | **Calm writes collapsed,** and 53 owed calls failed. [Level waves](level-waves.md#on-separate-machines) and [the outage](outage-on-a-fleet.md#on-210-servers) have this run and the next three. |
| New reads alone | 300 | The same | **The old writes collapsed,** and 122 owed calls failed. The outage was served. |
| New writes alone | The same 300 | The same | Calm writes held. **The outage collapsed,** and took them with it. |
| Just before 6b63188a | 300 | The same | In the manual |
| | | A cold start | **Nothing was saved in 130 s,** and 1,211 owed calls failed. |
| b25f45da | 32 | The burst | **Two drivers collapsed,** and 5,192 writes failed. See [a client at its limit](outage-on-a-fleet.md#a-client-at-its-cpu-limit). |
| | | Scattered lines, and Arrow | In the manual. At 14,000 a second, gateways with TLS were 30 to 78% on time, and those without it 57 to 99%. |
| 95adf3b3 | The same 32 | The burst, as a control | **One driver collapsed,** and 9,206 writes failed. |
| b25f45da with bounded waiters | The same 32 | The burst | In the manual |
| cf2432f8 without baac444f | 367 | Half, scattered | **Void,** and stopped at once: our script began late, so two drivers found no cluster. |
| | | The same | In the manual |
| | | A cold start | **92% of the batches were given up,** and 538 owed calls failed. The model had drained in 55 s. |

## The collapse on 350 servers

Founding and loading held: 1.2 billion points in 105 s, and 4,400 ranges. Then about 1% of the scattered batches were acknowledged. [Couriers](couriers.md) has what a model of it showed. These are from 30 to 50 s after the load began, beside 500 queries a second.

- Of 34 nodes that gathered, most saved about 125 offers a second, of 400 batches. Two saved none in those 8 s, and four others under 75. A batch needs every span.
- **Up to half of a gatherer's offers came back as `again`,** after 0.33 s on average; on 70 servers a fifth did. So a batch nearly always needs several sequels, each of a 0.4 s beat or more.
  Meters whose five minutes of history fell in a gap are new, and an offer of 160 points often has one. That may explain it. [experiments/gathering](../experiments/gathering) can simulate such a fleet.
- The one door whose counters we read had 30 writes waiting, and failed all that it answered, after 3.3 s on average. Drivers sent them again each second.
- The median machine was 39% busy, with 14% in the node, against 25% and 11% on 70 servers. At rest the node took 5.6% and 4.4%.
- **Twelve machines sent over 12,000 packets a second,** where the median sent 5,000. The five busiest were at the host's throttle, with only 13 to 16% of a core in the node. At least eight of the twelve were gatherers.
  The three others that we looked at were so from the first 5 s, before any batch was repeated. A gatherer exchanges packets with every node that takes HTTP, and the tunnel may charge more for many peers than for many packets.

## With couriers

On the same 350 servers, 93% of the batches are now saved at the first try and the rest by repeats, where 1% were. The drivers differed, and each is one run.

**We guessed wrongly that the outage on 210 failed because of its one-core drivers,** each of which must copy the whole outage. With large drivers on 350 it failed in the same way, and letting writes wait beside refused reads (efc5c0df) did not save them.
In both, the median server was at the host's throttle, with a quarter of its core in the node. On 210 the servers took 27,000 follows and 34,000 scans a second, refused 32,000 more, and doubled their messages to peers.
The bare network carried that outage with ease, so the cost is ours. A client has a few queries a second for each node, so its waves gather almost nothing, and we suspect the read checks and the repeats of refused scans.

The void run's benchmark called 130,164 answers wrong, since its drivers asked about history that others had not loaded. It kept 80 of them, about 60 meters.
We worked out each meter's loader: 48 had the one that gave up, and 12 had two that were still loading when they were asked. The rest were not kept. Its recorder found no promise broken in 16,369 calls.

## What one machine had hidden

We expected the network to set every limit. The collapses that we traced were in our own code.

| collapse | cause | entry |
|---|---|---|
| The burst | One goroutine ran a client's waves, in a convoy on one lock. Queries that gave up on their copies then filled the network. | [The whole burst](burst.md#on-32-machines) |
| Scattered lines on 16 servers | A gatherer's window, which round trips of a few ms filled | [Waves on real networks](waves-on-real-networks.md) |
| Their first 35 s | A move blocked a flooded range's splits | [The bug](bugs/flooded-range-moves-before-it-splits.md) |
| Scattered lines on 70 servers | Packets: waves at twice the rate that was meant, each with its own commit notices | [Packets between nodes](peer-packets.md) |

Three earlier runs were spoiled by our own script: a driver that failed early went on to the next run, and so did the recorder. Every machine now waits for a run's end.

## What the last runs settled

**A machine's cost is level from 210 servers to 350,** and writes now outlast an outage on both. With drivers that have room, nine in ten of its queries are on time, at a lower p99 than the bare network's for plain answers.

We first blamed new code twice, and a control on the same machines cleared it both times. Hosts differ enough from one cluster to the next to turn a build that held into one that collapses.
95adf3b3 was no better on the last 32 machines, but we did not run 96ca10a there. So a loss between those two is not ruled out.

On 350 servers, 240 calm queries for a meter's 90 days failed, of 39,771. All 32 errors that were kept name one meter, whose range's seats were moving and whose keepers gave no answer. We infer that it was the most popular of the 400, and filled its few one-core keepers.

The cold start still failed, though the machines were less busy than on 210. It began to save batches near its end. A repeat registers its meters again, which is the next thing to mend.

**The calm load on 16 servers misses both aims:** its p99 is 2.5 times the bare network's, against 1.5, and it takes 28 to 30 cores, against 16. Four servers' profiles have no single peak.
Reading scans from the store takes 23%, of which 8 points are the heads' newest readings. System calls take 19%, the node's loop 16%, Go's scheduler 10%, and the log's syncs 5%; these overlap.
[The calm wait](calm-wait.md) and [the costs beside the peer](beside-the-peer.md) have what was tried.

## Earlier figures

Sixteen servers and sixteen drivers, at 96ca10a:

| load | served | on time | p99, ms | server cores | writes failed |
|---|---|---|---|---|---|
| 20,000 `daily` queries a second, through the Go client | all | over 99.9% | 46 to 51 | 24 to 26 | none |
| The bare network with answers of those sizes, at the median driver | all | | 29 | | |
| 200,000 in an outage: its first 10 s | **98.3%** | **65%** | 1,333 | 37 | none |
| Its next 20 s | 99.96%, then all | **97.7 to 98.3%** | 127 to 146 | 30 to 32 | none |
| Then with two servers killed | all | 99.2% | 92 | | none |
| 10,000 `daily` as Arrow, through a gateway on each driver | 99.5% | 95% | 737 | 22, and 34 in gateways | none |
| 20,000 likewise | **94 to 95%** | **44 to 52%** | 2,570 to 3,367 | 22, and 54 in gateways | **74** of 81,000 |
| Scattered lines in batches of 5,000, beside 100 queries | all saved | | 179 to **386** | 14 to 16 | none |
| Then with two servers killed | all saved | | 780 | | none for good |

Seventy one-core servers and 29 drivers, with 4 million meters in scattered batches, at 9621947. No write failed, the recorder found no promise broken, and the bare network's p99 for 2,000 queries was 27 ms.

| queries a second | served | on time | their p99, ms | write p99, ms | a node's share of its core; with the tunnel |
|---|---|---|---|---|---|
| 100 | all | 99.95% | 65 | 675 | 11%; 25% |
| 2,000 `daily` | all | 99.98% | 71 | 682 | 14%; 32% |
| The same, with two servers killed for 10 s | all | 99.93% | 71 | **1,442** | 14%; 33% |
| 20,000 in an outage | 99.97% | **83%** | 742 | **1,326** | 17%; 40% |
| Its next 20 s | all | **96%** | 149 | **1,134** | 16%; 40% |

210 servers at 9075130c, and 350 with ten large drivers at 3697ae3a. Each row is 20 s. On 350, 70 of the recorder's owed calls failed.

| servers | queries a second | served | on time | their p99, ms | batches sent again | given up | p99 of the others, ms |
|---|---|---|---|---|---|---|---|
| 210 | 300 | all | 99.7% | 86 | none | none | **1,651** |
| | 6,000 `daily` | all | 99.7% | 75 | none | none | **1,499** |
| | The same, with four servers killed for 10 s | all | 99.2% | 98 | 1% | **0.9%** | **2,351** |
| | 60,000 in an outage | **82%** | **4%** | 3,613 | nearly all | **90%** | |
| | Its next 20 s | **90%** | **3%** | 3,379 | all | 2% | |
| 350 | 500 | all | 99.6% | 93 | **7%** | none | **3,090** |
| | 10,000 `daily` | **99.5%** | **96.7%** | 1,098 | **9%** | none | **3,301** |
| | The same, with seven servers killed for 10 s | **99.9%** | **97.2%** | 303 | **22%** | **19%** | **3,111** |
| | 100,000 in an outage | **74%** | **5%** | 4,108 | 98% | **92%** | |
| | Its next 20 s | **85%** | **6%** | 1,279 | 99% | **32%** | |
