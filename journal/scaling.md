# Scaling

We rehearsed with processes on six shared cores, then ran 25, 100 and 200 one-core machines, the whole scenario twice on 200, and once on 1,000. The figures are [below](#the-figures-of-the-thousand) and in the [earlier figures](earlier-figures.md#from-25-to-200-machines).

## What broke as the cluster grew

| what | why it grows | what replaced it |
|---|---|---|
| A client that fell behind dialled every node, and stayed behind | Its limits on dials were for each node | [One pace over all nodes](#handshakes) |
| It also raced every scan, and stayed behind | So were its windows of scans | [One limit over all nodes](#a-client-that-never-caught-up) |
| Scattered writes collapsed: 740 points a second saved of 400,000, on 100 machines | Every slow leader was taken for dead, and each batch calls every node | [Bundles, slower waves, and doubt by comparison](scattered-writes.md). They still fail at 200. |
| A new cluster spread at a crawl for 35 s | All loaders meet five founders, and each move needs several rounds through their queues | [Founders shed sooner](balancer.md), and [loaders start gradually](#the-first-load) |
| Witnesses moved for minutes after bytes were even | More machines offer more slightly better ties | [A margin for ties](placement.md#partners) |
| The benchmark sent every query for the busiest key from one driver | That key's share does not fall with the number of drivers | `--whole-fleet` |
| Its scattered batches would have reached only 135 feeders | Each of 200 drivers owned that many, which would have hidden the third row | Meters are dealt out one by one |
| All drivers loaded history through one range | They swept the keys in step, as one moving tail | Each begins at its own place |

The last three were found by reading, before they could spoil a run.

## Handshakes

A call takes a connection, and a client dials when its calls to a node pile up. That was paced for each node, with a slow node in mind. But a client that is itself
behind finds every node slow. In one such collapse, dials were 17% of its profile. We stopped a one-core client of 100 nodes for a second, at 600 queries a second, five times each in turn:

| | most connections | its CPU, ms a query | runs with failed queries |
|---|---|---|---|
| a pace for each node | 1,052 to 4,931 | 0.87 to 1.97 | 2 |
| **and one over all nodes, beyond two connections each** | 520 to 708 | 0.77 to 0.85 | 0 |

It is no cure for too little CPU. From a cold start at 400 to 800 a second, two runs of six had failures either way, and at 25 nodes the two hardly differ. We feared that it would
starve scattered writes, which call every node at once. With 32 of those on 60 nodes it raised the rate from 3 batches a second to 8 and 10.

A limit on handshakes at once, in place of a rate, was weighed and not built: a few dials to a frozen machine would hold every slot for seconds.
A node still has no such limit over all its clients.

## A client that never caught up

On 200 machines (debedbb), 38 drivers carried their load on a third of a core. The 39th fell behind in its cold start and was still behind six minutes later, with its core full and no query on time.
Every node looked slow to it, so after 200 ms it raced each scan on all three keepers, and then searched the tree as well. The window that stops this opens at 64 scans for one node, and it had a few for each of 160.

| option | outcome |
|---|---|
| A fixed bound on queries in flight | Not built. Queries that wait for a dead range would fill it, and so would distance. |
| Pace by the process's own wait for a core | Not built. It cannot see a full link, or a tunnel that takes the core. |
| Longer waits before a race, and a limit, both set by the wait of cheap calls over all nodes | Built |

| a *model* client of 160 nodes, with room for 500 queries a second | before | after |
|---|---|---|
| Offered 300 from a cold start: prompt after 9 s | none | all |
| Offered 1,000 or 3,000: prompt a second, after 8 s | none | about 500 |

On 100 machines offered eight times their load, it took the queries served from 5,700 a second to 6,900 on slower machines, and the writes saved from a quarter to all. No driver stuck in the later runs at the usual load.

We got it wrong twice. At six times its capacity, every call was given up before its answer, so no wait was ever seen and the limit never began. Silence with 1,024 calls open now counts too.
And the first version refused at once. The fault run then failed: a recovery took the cores for 1.2 s, and three queries of sound ranges were refused that would only have been late. They now wait while the limit is under 3 s old.

## Throughput a machine: missed

At the utility's load the node's own CPU grows by a tenth from 25 to 200 machines, and the rest of the machine's by 43%. The tunnel keeps six connections to every other machine, and an idle driver of 200 used 5% of its core.
In closed loops the node had 13 to 30% of the core, and the tunnel and the host most of the rest. But the node is not blameless: for its own CPU, a meter's hour fell to 76% and district writes to 74%.
Our reading is that a node of 20 has 19 partners and one of 160 about 40, so fewer read checks and entries share each envelope. Partners are bounded, which should stop that growing.
We guessed that heartbeats were most of the packets and made them three times rarer. An idle server of 200 used 16% of its core before and after.

On six shared cores, 25 and 100 processes had given 0.9 to 1.25 times the CPU for a query, 1.3 to 2.4 for a district batch, and 5 to 6 for a scattered one.

## The first load

With the same data for each server, loading took 16 s on 25 machines, 33 on 100 and 81 on 200. One founder led every range, its loop was held up for 300 to 600 ms by writes, and it passed on no lead for 18 s.
We had feared for the founders' memory, which reached only 660 MB. Doubling the loaders every 6 s, with founders that shed sooner, brought 200 machines to 63 s. A bound on the writes that a node admits, worth about 100 ms of work, is not built.

## A rehearsal that went wrong

The benchmark ignored `--burst-at` beside `--rates`, so the second rehearsal on 200 machines (35ff65c) had ten times its load throughout the churn. Then its final check ran out of memory, and took the reports with it. Both are mended.
The recorder's first six minutes kept the six promises, with 109 calls not served and one key not read back. About 14 servers stayed saturated and seemed silent to their partners, and 70 to 170 of 1,900 ranges were listed as unavailable at a time.
A range with a silent seat is not moved for load, so **a machine that is too busy to answer is relieved slowly or not at all**.

## A thousand machines

Founding, joining and the tree held: 800 nodes reached 10,000 ranges in three minutes while taking up to 23 million points a second. The load did not. We had read 43% of a core at 200 machines as room to spare. But the host counts about half as much again
and throttles at 100%, and 200 machines had already begun to refuse at twice their load. A driver of 800 servers was 41% busy with 25 queries and 20 batches a second, where one of 160 was 38% busy with 100 and 20.
We did not profile it. A driver there meets each server only every few seconds, and this network is slow to wake a link.

Past capacity the clients' limit kept `daily` at 65 to 85% of what was offered, and about 90% of the writes. The `outage` mix fell to 3,500 a second and stayed there when the offer fell again, which looks like another stable collapse. Its 500 stricken feeders are neighbours in the keys, and so perhaps on few machines; we did not check.

The recorder's keys were new, and so all in one range. From the moment that the full load began, that range's seats seemed silent to each other, and it was named in 5,481 of the 5,530 failures. It is the weakness of the rehearsal above, and the first thing to mend:
**a range that most needs a split or a move cannot commit one**, and its nodes shed scans but not the handshakes and retries that keep them busy.

Destroying a machine took 15 to 30 s here and 2 s among 200, which put the plan minutes behind. The run should have had its churn at a load that was held.

## The figures of the thousand

Writes, read checks and overload control have been rebuilt since this run, which had one core a machine and `--heartbeat 300ms`.

800 servers, 199 drivers and a recorder, with 40 million meters in 10,000 ranges and district collectors (commit 914d76d). **They held all 4 million points a second, with up to half of the 20,000 queries, and no more. Every latency target is missed.**
No answer was wrong, and 4.5 billion points were read back right at the end. Each row is one or more steps of 20 s; errors count as misses, and the drivers fell behind, so the waits are if anything too long.

| queries offered a second | served | within 25 ms, plus 50 a million points | within 100 ms, plus 150 | million points saved a second | write p99, ms | CPU and time stolen, %: servers | of which the node | drivers |
|---|---|---|---|---|---|---|---|---|
| target | all | 99% when calm | 99% otherwise | 4 | 250 | | | |
| `daily`, 5,000 | all | 82% | 99.5% | 4.0 | 89 | 40 | 12 | 42 |
| 10,000 | all but 9 | 77% | 97.8% | 4.0 | 291 | 45 | 13 | 52 |
| 20,000, calm | 14,800 to 17,100 | 13 to 31% | 34 to 59% | 3.7 to 3.8 | over 1% failed | 57 to 63 | 16 to 17 | 81 to 89 |
| 20,000, through churn | 13,000 to 16,800 | 7 to 22% | 25 to 51% | 3.5 to 3.7 | over 1% failed | 64 to 70 | 16 to 19 | 83 to 90 |
| `outage`, 20,000 to 200,000 | 2,900 to 4,000 | under 2% | under 7% | 3.3 to 3.8 | over 1% failed | 58 to 66 | 15 to 17 | 91 to 93 |

![Queries offered and served, and batches saved, through the run](img/thousand-machines.svg)

The drivers and the network gave out first: the node itself never averaged a fifth of its core. Measured from outside at 20,000, the median machine was at 87% and the busiest at 100%, so their ratio says nothing.
But the `outage` mix served only a quarter of what `daily` did, and that is not explained.

The churn was twelve power losses, six machines destroyed, a 30-second pause, a partition of 40 servers and two replacements, with `--repair-after 45s`. It ran late, so the partition met the start of the outage, and **the two failures at the peak were not run**.
Within 90 s of the load's end no range was under-replicated. The recorder, which left out the six destroyed machines as gateways, found none of the six promises broken, but **5,530 calls that were owed service failed**, most of them on
[one saturated range](#a-thousand-machines). Only 926 of its 9,479 writes were acknowledged and one key was not read back, so that record proves little. A second, of two minutes from late in the outage, broke only the same rule, 193 times.

```sh
# On each of the D drivers, for S servers.
fleet="--addr ... --credentials admin --shards $D --shard $K --start $TIME --whole-fleet --watch=false --check-share 0.1 --timeout 5s
  --meters $((50000 * S)) --fleet-history 5m --long-meters $S --past-feeders $((S / 2)) --past-hours 1"
# Loaders were started gradually, doubling every 8 s; loading took three minutes.
meterlab bench $fleet --mix outage --warmup 40s --duration 540s --burst-at 380s \
  --rates 5000,10000,$(seq -s, 20000 20016),2020,3020,4020,6020,10020,20020,2001,2002
```

The raw figures are in [experiments/scaling](../experiments/scaling).

## Still open

- A founder's idle memory. At 100 nodes one had 45 MB where the median had 34. Both count 20 MB of the program's own file. The difference was in the heap, with 11 MB of spans
  in use for 4.5 MB of objects, against 5.3 for 3.3. So it looks like fragmentation and not a leak. It is not mended.
