# Where the time goes

## The questions, written before each run

One 32-core machine carries a fifth of the utility at most, since its drivers need as many cores as its servers. Earlier runs on separate machines gave waits, and little of what the machines did meanwhile.

**16 servers and 16 drivers of eight cores,** the smallest cluster that can offer the whole load.

1. With all 40 million meters as scattered lines beside 20,000 queries a second, and then the burst: are the machines busy, waiting or uneven, and how far is each phase from the hardware's limit?

**As near to 1,000 one-core machines as can be had.** Processes on one machine share its cores and pay nothing for a packet, and the model only assumes those prices.

2. Do 40 million new meters get saved from a cold start, are queries on time through churn, and where does the time go there?

**16 servers again, with 24 drivers and [flat copies](flat-copies.md).** The first run was void, so it could not say whether the servers can carry the burst. One machine cannot: it has neither the network that fills cross, nor the cores.
Its drivers were 78% busy or withheld. Half as many again should leave them under the host's throttle, though each fetches copies of its own.

3. With drivers that keep their schedule, how much of the burst is on time, and what holds up the rest?
4. With a fifth of the stricken meters switching feeder, and two servers dying, is every answer right and on time?

**120 one-core servers with their share of the meters,** once [the cold start was mended](cold-start.md) in the model. That is the least that keeps couriers through deaths. The model only assumes the price of a packet, and has no splits or moves.

3. Does a cold start now drain, with no batch given up? Are `daily` queries then on time through churn, with no promise broken?

**484 of them,** only if those hold. A write there needs four times as many gatherers, the ranges take three rounds to place, and the model still collapses.

4. The same, and do the loaders by district now finish?

**16 servers and 24 drivers a third time,** now that [checks of copies are bounded](bugs/slow-checks-keep-an-overload-going.md). A fill can cost its keeper CPU, as an excerpt, or twice the bytes, as a plain scan. Loopback makes bytes nearly free.

5. Which is better on separate machines, and does either carry the sudden burst that 0.6.0 could not? What holds up the rest?

That borrowing lost its writes to new meters, before the burst or in it. So it was repeated once the relay carried them.

6. Does the relay save every batch through the burst? And which of the waits for a copy's check can be shortened at no cost to it?

## Method

[sample.py](../experiments/where-time-goes/sample.py) reads each machine's kernel counters and its node's metrics every 5 s, and [table.py](../experiments/where-time-goes/table.py) sums them by phase.
*Computing* is the node's or driver's user time. *Sending* is its system calls, plus the rest of the machine, which is nearly all the tunnel that carries its packets. *Withheld* is time that the host gave to others.
Each run is one run, on a fresh store with TLS, five zones and default settings. Waits count from when a request was due.

## The whole utility on 16 servers

Commit c0ebab2b, seed 7101. All 40 million meters report as scattered lines in batches of 5,000, beside `daily` queries through the Go client. Earlier runs had scattered lines or the queries, and never both.

    meterlab bench --shards 16 --whole-fleet --timeout 5s --check-share 0.02 --workers 6 --meters 40000000 --fleet-history 5m --past-hours 1 --long-meters 162 --past-feeders 82 \
      --mix outage --collectors scattered --write-via line --batch 5000 --resend 30s --warmup 30s --duration 80s --burst-at 30s --rates $(seq -s, 20000 20007)

| phase | took | the limit, and how it is counted | half; 90%; the last | servers: computing, sending, on disk, withheld, idle | drivers, likewise | why the last were last |
|---|---|---|---|---|---|---|
| Loading 1.9 billion points by district | 190 s | 27 s: the servers' CPU for it, over their 128 cores | Drivers ended at 183; 188; 190 s | 11, 10, 2, 14, **63%** | | No tail. Each driver had six batches in flight, so all waited for replies. |
| 20,000 queries a second, for 30 s | 84 to 98% on time | 4 ms, and 43 at p99: the bare network with answers of those sizes, at the median driver | Typical **27 to 52 ms**; slowest 1% **179 to 510** | 27, 18, 2, 23, 29% | 19, 14, 0, 18, 48% | Slower machines: the host withheld 46 to 51% of two servers. The worst one's syncs took 15 ms against the median's 5. |
| 800 batches a second beside them | 2% were sent again | About 12 ms: three round trips of 2 ms, a sync of 5, and sending 250 KB | Typical **0.3 to 1.6 s**; slowest 1% **0.9 to 3.4 s** | The same | | Waiting for others. Five of the 16 gather, an offer spends 420 ms there, and a batch needs the slowest of all ranges. |
| The burst's first 10 s | **54% served, 4% on time** | About 2 s: the clients' copies grew by 6 GB, and the servers sent 3.6 GB a second | Typical **458 ms**; slowest 1% **3.5 s**, of those served | 44, 18, 2, 17, 20% | 49, 20, 0, 13, 17% | All were late, as each client filled about 550 copies at once. |
| Its next 20 s | **87 to 92% served, 34 to 50% on time** | About a core a driver, of the 4.5 used: 7 billion points a second are 112 GB of times and values, at 7 GB/s a core. The bare network cannot carry plain answers (p99 2.6 s). | Typical **91 to 137 ms**; slowest 1% **1.0 to 1.2 s** | 36, 20, 2, 12, 29% | 52, 14, 0, 11, 22% | Slower machines. In the last 10 s, the six drivers that lost 4% or less to the host failed no query of a stricken meter. Eight of the other ten did. |
| Then with two servers killed, for 20 s | **75 to 85% served, 6 to 12% on time**; 40% of batches sent again, none given up | As above, on 14 servers | Typical **269 to 359 ms**; slowest 1% **1.5 s**. Batches that were sent again took up to 20 s. | 38, 18, 1, 17, 25%, of the living | | A fault, and waiting: an offer now spent 770 ms at its gatherer. |

No checked answer was wrong. From the burst on, the drivers began requests late, so the benchmark calls the run void and those waits are partly theirs.
A recorder made 31,207 calls beside the load, and found no lost point or wrong answer. **It found 102 of 15,029 owed calls refused as busy,** 90 of them in the first 19 s of the warm-up, and one key was not read back at the end. The two servers were not started again.

Where the CPU went, in 8 s on three machines of each kind:

| | calm | burst |
|---|---|---|
| Servers: scans | 27% | 18% |
| Servers: telling clients' copies what has changed | 16% | 29% |
| Of that, picking one feeder's points out of whole batches | 13% | 16% |
| Servers: the node's loop; taking lines over HTTP; applying them | 10%; 7%; 7% | 9%; 7%; 7% |
| Drivers: decoding blocks; stepping queries and copies | | 34%; 23% |

**What to do about it.** In the burst the drivers are busy, so each needs less to do: decoding comes first. On the servers, a follower's call parses every recent batch again, which costs most when batches are scattered.
Writes mostly wait, so their pacing must change. The host's throttle begins when a machine is about two thirds busy, so these machines cannot show more than that.

A first try was void: we allowed 160 s for loading. The run above reused its history.

## On 16 servers again

Commit dbf67be2, on AMD EPYC machines with AVX-512. There were three runs, each on a fresh store, and **the benchmark calls each void,** since some drivers fell behind in the burst. *On time* is within 100 ms, plus 150 for each million points.
The host withheld 8 to 23% of the servers' time on average, and up to 63% of one's. The bare network was not measured again. The flags are as above, but for these:

| run | drivers | flags |
|---|---|---|
| Whole | 24 | `--seed 9141 --workers 8` |
| Stepped | 16 | `--seed 9142 --workers 12 --warmup 20s --duration 90s --burst-at 20s --rates 5000,5001,5002,5003,5004,10000,15000,20000,20001` |
| Switch | 16 | `--seed 9143 --workers 8 --mix switch --meters 4000000 --long-meters 32 --past-feeders 16 --check-share 1 --warmup 10s --duration 60s --burst-at 20s --rates $(seq -s, 1000 1005)` |

The switch has a tenth of the fleet and a twentieth of the queries. Its whole history would be 20 billion points, and its totals and increases alone would need some 600 cores.
Machines' time is the percentage computing, sending, on disk, withheld and idle. Waits are of the queries that were served.

| phase | took | the limit, and how it is counted | half; 90%; the last | servers | drivers | why the last were last |
|---|---|---|---|---|---|---|
| **Whole:** loading 1.8 billion points | 99 s | 32 s: the servers' CPU for it, over their 128 cores | Drivers ended at 88; 95; 99 s | 17, 12, 2, 9, **60** | 2, 3, 0, 3, 92 | No tail. All waited for replies, with 192 batches in flight. |
| 20,000 queries a second, for 30 s | All served, **99.0 to 99.7%** on time | Two round trips of 3 ms | Typical 21 to 24 ms; slowest 1% 97 to 117 | 25, 21, 2, 16, 35 | 11, 10, 0, 10, 68 | Slower machines: one server lost 39% to its host. |
| 800 batches a second beside them | None sent again | About 15 ms: three round trips, a sync and sending | Typical 0.23 s; slowest 1% 0.84, in the middle 10 s | The same | | Waiting for others. An offer spends 170 ms at its gatherer. |
| 200,000: the first 10 s | **60% served, 10% on time** | 3.4 s: 24 clients fetch 425 MB each, and the servers sent 3 GB a second | Typical 353 ms; slowest 1% 4.0 s | 43, 20, 1, 16, 19 | 38, 20, 0, 16, 25 | All were late, as 16,600 copies were filled. |
| Its next 20 s | **61 to 67% served, 8 to 9% on time** | 47 server cores, as when the burst came in steps. They used 65. | Typical 515 to 563 ms; slowest 1% 3.3 s | 44, 22, 1, 13, 20 | 44, 14, 0, 10, 30 | A slower machine, and waiting for it. One server lost 49%, and synced in 29 ms against the median's 5. |
| Then with two servers killed, for 20 s | **65 to 68% served, 8 to 11% on time** | As above | Typical 467 ms; slowest 1% 3.4 s | 47, 24, 1, 8, 19, of the living | 45, 14, 0, 11, 29 | It had not recovered, so the fault hardly shows. |
| Batches in those 50 s | **46% were given up,** after 30 s of tries | | | | | An offer spent 0.7 to 1.5 s at its gatherer, and nodes refused batches as busy. |
| **Stepped:** 50,000, the first 10 s | 99.8% served, **88.5%** on time | 0.6 s, or about 94%: 16 clients fetch 105 MB each | Typical 30 ms; slowest 1% 1.2 s | 30, 20, 2, 15, 32 | 23, 14, 0, 14, 48 | 12,000 copies were filled. The best driver had 94%, and three had under 79. |
| Its next 20 s, in which the drivers kept their schedule | All served, **99.7 to 99.8%** on time | | Typical 20 to 23 ms; slowest 1% 71 to 81 | 25, 21, 2, 12, 38 | 18, 10, 0, 11, 59 | Not traced |
| 100,000; 150,000 | 97; 93% served, 89; 83% on time | | Typical 40 ms; slowest 1% 1.4 s | | | Not traced, but some drivers were already behind. |
| 200,000, for 20 s | **90 to 94% served, 86% on time;** no batch given up | About a core a driver, as above, of the 4.3 used | Typical 30 to 34 ms; slowest 1% 0.4 to 1.0 s | 29, 22, 2, 10, 35 | 41, 13, 0, 11, 33 | Slower machines. In the last 10 s, **the 13 drivers that lost 15% or less had 98.7 to 99.9% on time.** Two that lost 27% had 39 and 47, and one that lost 56% served next to nothing. |
| **Switch:** 1,000 a second, for 20 s | All served, 98% on time | | Typical 20 to 24 ms; slowest 1% 250 to 280 | 10, 12, 2, 23, 53 | 4, 3, 0, 5, 88 | Slower machines: one server lost 63%. |
| 10,000 and the switch, for 20 s | **98% served, 47 to 52% on time.** Of the increases, 39% and then 81% failed. | About a core for the 270 totals and increases a second, at 3 ms each. Their scans took some 30. | Typical 98 to 114 ms; slowest 1% 2.2 to 2.9 s | 43, 16, 1, 21, 18 | 28, 12, 0, 23, 36 | More work: those scans were 46% of the servers' CPU. See [their profile](switched-meters.md#totals-and-increases-in-a-burst). |
| Then with two servers killed, for 20 s | **98 to 99% served, 58 to 71% on time** | | Typical 45 to 77 ms; slowest 1% 2.1 to 2.5 s | 52, 18, 1, 12, 17, of the living | | The same. Ten of the burst's 3,800 batches were given up, all due in its first 10 s. |

**No checked answer was wrong.** All 415,000 of the switch's were checked. In the other two runs that was every answer by meter or about a past hour, and 2% of the rest, since checking all would take a driver's eight cores.
Reading everything back found nothing wrong, but with several drivers that misses another driver's lost reading unless the counts agree. Where batches were given up, more points were found than had been acknowledged.
The stepped run found **31,658 fewer,** of 2.3 billion. Its slowest driver was still writing after the others began to read. The store was gone before we saw it, so we generated the run's points again, which matched all 16 drivers' counts of what they wrote.
Each of the 15 that read early lacked 1,658 to 2,417 points of its feeders. The slow one, which read after the last write, lacked none. Batches are scattered, so a lost one would have left it short too.

| % of the CPU, in 8 s on two or three machines | whole, after 20 s | stepped, the first 8 s | stepped, at 200,000 |
|---|---|---|---|
| Servers: scans; answering copies' checks; taking lines | 23; 14; 15 | 29; 8; 8 | 22; 13; 6 |
| Drivers: reading copies, of which making their first flat points | 13 | 23, 10 | 26 |
| Drivers: the goroutine that makes the waves | **21** | 11 | 9 |
| Drivers: fills | | 10 | |

**What stands in the way.** Once they have their copies, 16 servers carry the whole burst on 47 cores, and so does any driver that has its own. **It is the cold start that they cannot carry,** and more drivers made it worse, since each fetches every copy.
The servers reach their host's throttle, refused batches come back every second, and thousands of queries wait in each client. Its waves' goroutine then goes through all of them at every step, and took 0.8 of a core. Two of its comparisons, a third of that, are now made last; that has not been measured.
We guessed wrongly that the drivers' cores were all that was missing. What might mend it is not built:

- Clients near each other could share one fetch, as readers behind a [gateway](gateway.md) do.
- Fills of an hour could wait until those of 15 minutes are done, and then fetch only what is missing. They are three quarters of the bytes, for 2% of the queries.
- Fills could give way to writes on a full server.

## On 16 servers, a third time

There were 24 drivers, on two sets of AMD EPYC machines. [phases.py](../experiments/burst/phases.py) sums up their reports. **The benchmark calls each run void,** since some drivers fell behind in the burst. Two servers were killed 30 s into it.

    meterlab bench --shards 24 --whole-fleet --timeout 5s --check-share 0.02 --workers 12 --meters 40000000 --fleet-history 5m --past-hours 1 --long-meters 162 --past-feeders 82 \
      --mix outage --collectors scattered --write-via line --batch 5000 --resend 30s --warmup 10s --duration 70s --burst-at 20s --rates $(seq -s, 20000 20006)

A fill brings whole stored blocks, so the minute of the hour matters. The last two runs had their clocks set to that of 0.6.0's.

| in turn, each on a fresh store | minute | % on time: calm; the first 10 s; from 15 to 30 s; after the kill | % failed in the first 10 s | the same two spans, of drivers that lost under a fifth to their hosts | of the burst's 48,000 batches: sent again; given up |
|---|---|---|---|---|---|
| **Slow machines,** seed 9201: tickets, plain fills | 19 | 83.7; 10.9; 38.4; 17.6 | 33 | | 94%; **25,189** |
| 0.6.0 | 28 | 95.2; 15.1; 27.7; 5.7 | 26 | | 79%; **17,700** |
| **Quicker machines,** seed 9202: the relay, plain fills | 9 | 97.8; 69.0; 97.1; 77.6 | 4.4 | 77.0; 99.5 (17 drivers) | 1.2%; none |
| 0.6.0 | 21 | 99.4; **78.0; 98.3;** 84.7 | 6.0 | 83.5; 99.3 (19) | 0.2%; none |
| b053692f: bounded checks, tickets, excerpts | 26 | 99.1; 72.0; 97.4; 96.4 | 9.7 | 82.3; 99.8 (18) | 0.1%; none |
| The relay, plain fills | 21 | 98.8; 71.2; 92.8; 90.0 | 10.5 | 85.8; 99.1 (17) | 0.1%; none |
| **The last:** the same, with the scouts' line bounded. Of 20 drivers. | 21 | 99.7; **77.3; 93.5;** 93.7 | 2.7 | 81.4; 98.3 (17) | 0.1%; none |

**The targets of 80% and 99% are missed, and these runs do not show that the collapse is mended.** On the quicker machines 0.6.0 did not collapse either, and the relay never ran on the slow ones. Those for batches were met in two of the relay's three runs, and in the other until the kill.
Which drivers their hosts starved decided more than the build did. Three to seven lost a fifth or more in each run, and one about half.

On the slow machines **writes collapsed first,** with plain fills even in the calm: 89% were sent again, against 8% with 0.6.0. One gatherer of four took 1.8 s for an offer, where the others took 0.3 to 0.7, and the collectors' repeats then sent 2.5 GB a second.
The cause was not proved. With no new meters, on a reused store, no batch failed even in the burst. In one run the gatherer's look-up of every point among its new meters held one lock for 5 s of 8. Two more runs of b053692f there were void by our own mistakes: a node joined the last run's cluster, and loading outlasted the start.

The last run in full. Machines' time is the percentage computing, sending, on disk, withheld and idle.

| phase | took | the limit, and how it is counted | half; 90%; the last | servers | drivers | why the last were last |
|---|---|---|---|---|---|---|
| Loading 1.7 billion points | 71 s | 25 s: the servers' CPU for it, over their 128 cores | Drivers ended at 68; 70; 71 s | 22, 14, 2, 11, **51** | | No tail. All waited for replies. |
| 20,000 queries a second | 99.7% on time | Two round trips of 2 ms | Drivers had 99.7; 99.6; 99.2% | 22, 20, 2, 16, 38 | 9, 10, 0, 10, 70 | |
| 200,000: the first 10 s | 77.3% | 85 to 92%: first copies take 1.5 to 3 s of the spare network, and half of the queries are late meanwhile | 82; 63; **1.6%** | 32, 21, 2, 13, 31 | 33, 14, 0, 11, 41 | A slower machine: that driver lost 52% to its host. The others waited for their copies. |
| From 15 to 30 s | 93.5% | All: the servers used 62 cores of 128 | 98.6; 95.7; **2.2%** | 27, 21, 2, 14, 34 | 28, 11, 0, 13, 47 | The same driver, which then lost 57%, had three quarters of the late queries. |
| With two servers killed, for 20 s | 93.7% | As above, on 14 servers | 97.5; 82; 39% | 29, 21, 2, 12, 35 | 27, 10, 0, 15, 47 | A fault, and that driver |
| 800 to 960 batches a second, throughout | 0.1% sent again, all at the kill | About 15 ms: three round trips, a sync and sending | | | | Waiting for others. An offer spent 145 to 213 ms at its gatherer, for the slowest of its ranges. |

| p50; p99, ms, with failures as endless | calm | the first 10 s | 20 to 30 s | the last 10 s, after the kill |
|---|---|---|---|---|
| A stricken meter's 15 minutes | | 52; endless | 33; endless | 37; 338 |
| A stricken feeder's five minutes | | 40; endless | 28; endless | 29; 324 |
| Its hour | | 45; endless | 29; endless | 30; 312 |
| Any meter's hour | 16; 82 | 48; endless | 32; endless | 36; 301 |
| Its day | 15; 93 | 24; 454 | 19; 203 | 20; 133 |
| Its 90 days | 26; 198 | 38; 688 | 27; 282 | 28; 194 |
| Any feeder's five minutes | 13; 74 | 25; 1,132 | 21; 558 | 23; 190 |
| Its past hour | 12; 54 | 33; endless | 27; endless | 30; 368 |
| A live batch | 232; 919 | 314; 899 | 197; 897 | 204; 569 |
| A batch of the backlog | | 62; 618 | 46; 266 | 46; 198 |

**No checked answer was wrong in any run.** In the last, four more drivers checked every one of their 1.7 million answers. That took their cores, so only half were on time, and they are left out above. The others checked every answer by meter or about a past hour, and 2% of the rest.
Reading back found exactly the acknowledged points in three of the five runs on the quicker machines, and in the last a count by SQL agreed. It found **5,836 fewer with 0.6.0, and 13 fewer in the relay's second run,** of 2.1 billion.
Drivers do not wait for each other's last writes before they read, which would explain both, and 0.6.0's began up to 2 s apart. But those stores were gone before we looked, so that is not proved.

**Repeats are dear for the relay.** When the whole fleet's readings were sent again a few minutes later, 27 to 79% of the batches failed their one try, in five runs. Leaders spent a fifth of the CPU comparing them with their files.
Once they read a busy stretch in one pass, 5% failed, in one run. Tickets had taken such a replay with no failure, on the other machines.

## The targets for an outage

| measure | target | result |
|---|---|---|
| CPU of a total or an increase after a switch | 2 times | About met for ten minutes, and [up to 5 for a day](switched-meters.md#measured) |
| The slowest query beside a switched backlog | 2 times, and none fails | [Met](turns-by-time.md#what-it-gains) |
| The whole burst on 16 servers: on time in its first 10 s; after | 95%; 99.9%, and later 80%; 99% | **Missed:** 10%; 9%, and [later](#on-16-servers-a-third-time) 69 to 77%; 93 to 97%. A quarter of it had 88.5%; 99.8%. The first 10 s cannot reach 95% while fills take 2 to 3 s. |
| The same with the switch, while two servers die | 99% | **Missed:** 58 to 71%, at a twentieth of the rate |
| The client's CPU | 0.5 | **Missed:** [0.71 to 0.85](flat-copies.md) |
| `daily` into pyarrow | 0.4 of the CPU, and 99% of 20,000 on time | **Missed:** [0.46 to 0.50](python.md#figures). That rate was not tried. |
| Server CPU beside the peer, and the slowest query beside a paused node | | [Performance](../docs/reference/performance.md) has the results, and [the costs beside the peer](beside-the-peer.md) the floors and profiles. |

## On 484 one-core servers

**More than 500 machines were refused,** so this is 484 servers and 16 drivers of eight cores. The build had the first draft of [presplitting](presplitting.md), and none of the later changes to repairs, pacing or reads.
Collectors sent a failed batch again each second, for 60 s.

| phase | took | the limit, and how it is counted | half; 90%; the last | servers: computing, sending, on disk, withheld, idle | why |
|---|---|---|---|---|---|
| Founding | 13 s until all 484 were counted | | | | |
| **40 million new meters,** seed 7201: cutting ranges | **65 s** | About 10 s: three rounds of four splits and five moves, at 0.45 s a move | 375 ranges from 18 s to 56 s, and then 1,755 | 11, 29, 1, 13, 47% | Waiting. Leaders dropped their plans and made new ones, the first range's 11 times. |
| Then saving them | **Never: 24 of 96,000 batches were saved** | 1.2 s of every core: 15 µs for a new meter, as on one machine | None finished | 19, 38, 1, 15, 28% | Sending, for nothing. The servers gave 1.6 million 503s, and gatherers turned back 74,511 offers for the 226 that they saved. |
| **20 million meters,** seed 7202: loading by district | **Every loader gave up,** after 60 s of waiting for a plan | | | | Waiting. Presplitting now lets such batches pass. |
| Loading again, 512 million points | 166 s, with 1,186 repeats. **Two of 16 loaders gave up.** | 2 s of every core, at the 1.8 µs a point that 16 servers took | Drivers ended at 154; 165; 167 s | | The last two had one request fail for a minute. Its cause was not traced. |
| 350 batches a second, with up to an eighth of their meters new | **98% were given up** | As on 16 servers | None finished | 16, 33, 1, 11, 39% | Waiting. An offer spent 1.1 s at its gatherer, and a batch with new meters needs several in a row within its 3.5 s. |
| 8,750 `daily` queries a second beside them | 86 to 88% right and on time | | Typical 14 to 57 ms, by kind | The same | See below. |
| Ten servers die or restart, and one is paused for 30 s | 78 to 91% | | | | Among them were the first range's leader during loading, three gatherers and two couriers. No range was seen to stop. |
| A zone is cut off for 25 s | 66 to 87% | | | 16, 29, 1, 10, 44% | |
| 87,500 in the burst | 20%, and then 38 and 50% | | | 20, 39, 1, 12, 28% | |

**The second run is void as a measure of queries.** Its drivers asked about history that the two loaders had not written, and called 226,901 answers wrong, which count as late above. They kept 224 of those, about 93 meters. Each of those meters belongs to one of the two.

A recorder ran beside each, and found no lost point and no wrong answer, in 24,436 and 51,510 calls. **It found 4,204 of 23,159 owed calls failed in the first, and 75 of 34,729 in the second.**
Nine cold searches took 3 hops, or once 6. In calm the busiest node had 5.5 searches a second, and the median one 1.3. Deaths were kills of the process, and a replacement was a wiped folder.

## On 120 one-core servers

Commit 89187258, with three drivers of eight cores and a recorder. 4.8 million meters report in 96 scattered batches a second, each sent again for 60 s. **The cold start did not hold, so 484 were not tried.**
Seed 8301 is the cold start. Seeds 8302 and 8303 have 2,400 `daily` queries a second, on different machines. The first of those had only the zone's fault, since our script's kills did not fire. In the second the drivers began requests late, so its waits are partly theirs.

| phase | took | the limit, and how it is counted | half; 90%; the last | servers: computing, sending, on disk, withheld, idle | why the last were last |
|---|---|---|---|---|---|
| Cold start: cutting and placing 544 ranges | About 17 s | 7 s: three rounds of five moves, at 0.45 s | Not timed by range | 12, 26, 1, 9, 52% | Waiting for moves. No range planned twice. |
| Then saving, until second 50 | **Nine in ten of the first 50 s of batches were given up** | 0.6 s of every core, at 15 µs a new meter | A first try that was saved took 2.7 to 3.5 s of its 3.5 | 16, 25, 1, 8, **51%** | Waiting. An offer spent 1 to 2 s at its gatherer. One server lost 69% of its core to the host. |
| From second 50 | **Caught up at second 135,** 35 s after the load ended. **5,586 of 9,631 batches were given up.** | The same | | 20, 35, 2, 11, 32% | More work: ranges split by size from 550 to 830, and moved. |
| Loading 192 million points by district | 151 s, with 18 repeats | 3 s of every core, at 1.8 µs a point | Drivers ended at 138; 147; 151 s | 9, 18, 1, 7, **66%** | No tail. Each had eight batches in flight. No loader gave up, in either run. |
| Calm, for 80 s (8302) | All served, **97.5 to 99.7% on time**; no batch sent again | 0.4 s for a batch: a round, and the slowest sync | Queries: typical 11 to 15 ms, slowest 1% 87 to 225. Batches: **0.7 to 1.1 s; 1.5 to 3.0** | 11, 23, 1, 11, 56% | Slower machines: a tenth lost a third of their core or more. |
| Three gatherers are killed and wiped (8303) | 99.4% on time; 14 of 966 batches sent again | | Batches: 0.7; 1.5 s | | |
| A fourth server is then paused for 30 s | **67 to 93% on time; 98% of batches sent again,** none given up | | Those took up to 45 s | 15, 29, 1, 9, 46%, with the kills | A fault. One range had its three keepers among the four, and stopped until the pause ended. Every batch needs it, and the repeats then slowed queries. |
| A zone is cut off for 25 s, and comes back | **85 to 99% on time**; a tenth to nearly all batches sent again, none given up | | Up to 55 s | 14, 26, 1, 13, 47% (8302) | Collectors kept sending to the cut-off nodes. With 96 servers left the couriers also fell out of use, and at the zone's return up to 43 servers were saturated. |

No checked answer was wrong, and the recorder found no lost point and no wrong answer, in 29,925, 49,271 and 50,767 calls. **It found 498 of 28,460 owed calls failed in the cold start, and 39 of 44,439 and 511 of 41,647 in the others,** most of them refused as busy.
In calm the busiest node had 8.6 searches a second, and the median one 4.8. Hops were not counted.

## The targets for scattered writes

| measure | target | outcome |
|---|---|---|
| p99 on 96 processes; with 2% new meters | 0.15; 0.45 s | Met: [0.07; 0.27](pacing.md#results) |
| Light scattered CPU over district | 2 | Just missed: 2.0 to 2.1. An entry's cost is fixed. |
| Job `calm`: cores; a write's median | 0.65; 30 ms | 0.58 to 0.75; **missed at 49 to 54 ms, where it was 15 to 32.** With no credit left, a write waits for the beat that saves those cores. |
| A cold start on 20 nodes | 12 s; 60 s of CPU | Met: [9 to 10; 32 to 35](presplitting.md) |
| A cold start on 1,000 machines | No backlog after 60 s | **Missed on 120,** above. [Designs tried](cold-start.md). |
| There, a write's p99; queries on time in churn | 0.8 s; 99.9% | **Missed on 120:** 1.5 to 3.0 s; 90% over the whole run. [A shorter beat collapses.](pacing.md#results) |
| The worst 5 s after seven deaths | 90% | Met in one modelled run of 1,000 with 4.5 ranges a node, at 824 of 800 a second. **Missed [with eight](pacing.md#slack),** and in one of five seeds on 200. |
| Hops; the busiest node's searches | Reported | Above, and on 484 |
| 3,000 modelled servers under a sudden load: failed tries in 10 s | 50 | **Missed: 6,919, where it was 2,369.** Every first write asks over 600 gatherers for tickets, which fills the couriers. Relayed adds need none, and are not built. |

**Is pacing by credit to blame for batches that are given up in an overload?** We could not tell. Ten processes on busy cores took 250 batches a second, four times for each build in turn.
They failed 0, 704, 1,264 and 4,174 tries without it, and 0, 1,008, 5,457 and 15,726 with it. It did worse in three of the four pairs, but the noise is as large.

## What stands in the way

**On small machines it is coordination, and not CPU.** In the cold start half of the cores were idle.
A batch with new meters needs a ticket, a wave, a wave for the directory and a sequel, at every gatherer, which takes about all of its 3.5 s. Clients then narrow their throttles to two writes each, and 240 writes of 4 s are 60 a second, where 96 arrive.
Registrations are now kept, so the cluster no longer stands still. But a repeat that shares its wave with mostly new meters still waits for their sequel.
The next things to try are [rejoining](cold-start.md#in-the-model), a throttle that does not count registration as load, and no splits by size in the first minutes. The model, which drains this load in 20 s, is still too kind.

We guessed wrongly that cutting ranges first would be enough, as it is on 20 processes, and then that keeping registrations would be.
