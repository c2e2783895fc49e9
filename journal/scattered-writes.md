# Scattered writes

A scattered collector's batch of 1,000 leaves a few points with every range. It cost [five to six times as much](scaling.md) at 100 nodes as at 25, and past
capacity almost nothing was saved. The aims were throughput a machine within 80% from 25 machines up, a p99 of 250 ms, and 90% of the peak past capacity.
On one machine the collapse is ended, and a node's cost at a given load no longer grows from 25 to 100 nodes. On separate one-core machines, 80 servers
now save nearly all of the load and 160 only a third of it, so there the 80% and the p99 are both **missed**.

## The collapse

The suspect was guilty, and had accomplices. The model below convicts it. Counters in clients of 100 nodes, on an early version of the cure, showed the rest of the chain:

1. After 300 ms of silence each piece went to the other four seats, 150 ms apart.
2. When those had all refused it, each piece of each write began a search, which raced itself every few milliseconds.
3. Every such call took a connection. Twenty clients made up to 1,600 TLS handshakes a second, dials timed out, and each time-out sent its piece on to the next seat.

Silence alone cannot tell a dead leader from a slow cluster, but comparison can. A leader is now doubted when it has saved nothing for this client for three times the usual wait,
which is at least 300 ms and at most 1 s. One seat's word that it still leads buys as long again. Later questions and searches slow down with the cluster.

That holds for a fixed number of writers. With writes offered at a fixed rate the queue still grew until every write ran out of time nearly saved. So a write now begins
only if the calls ahead of it should end in a third of its time, and is otherwise refused whole. Both are tests in `internal/caller/route`, on a model whose 20 nodes take 50 ms a call:

| *model*: batches saved | room for | before | now |
|---|---|---|---|
| 8, 32 and 64 writers, 30 s | 600 | 37, 55, 81 | at least 540 |
| twice the capacity offered, 40 s | 800 | 322, with the new patience alone | at least 720 |

With 14 real processes and 40 scattered batches a second, the slowest write took 1.28 s when a node was paused, and 0.19 s when two were killed. None failed, and 17.6 million points were read back right each time.
The simulator has too few machines for wide writes, and no bundles. With three writes in four forced into the slower wave, 1,500 seeds passed.

## Where the cost is

Not in entries, as we had thought, but in wake-ups. In a profile of 100 nodes, acting on Raft's output and feeding the store were 9 to 13% of the samples. The rest was spread over sockets, TLS,
syncs, Go's scheduler and its collector. So we did not tune the entry, and looked for designs that bound the number of messages. A write is **wide** if it calls eight nodes or more.

- **A slower wave**, for the small pieces of wide writes only. Its pace grows with writers and width up to 80 ms, or three commits' time if that is more. A node's entries, envelopes and syncs a second then
  follow its ranges and partners, and not the load. The sync waits only 4 ms for partners, since reads wait for undecided entries.
- **Bundles.** A client has one call out to a node for all its wide writes, and the reply says how long the next can fill and still catch the wave. Each request keeps its own writer,
  sequence, deadline and outcome, so no promise is touched. A client's calls are at most about 12 a second for each node.
- **Merged batches.** The client merges whole batches into one write, so there are fewer pieces as well.
- **Relays.** A client calls one node of each group, which passes requests on in its own bundles.

Single runs on six shared cores, all with the slower wave. Cells hold server ms a batch, with the p50 in ms, and for closed loops batches a second.

| | bundles | merged batches | relays |
|---|---|---|---|
| 25 nodes, 5 clients, 125 a second | 26.5 (20) | 32.8 (23) | |
| the same, 120 writers | 2.0 (84), 1,234 | 4.8 (121), 986 | |
| the same, 600 writers | 2.2 (300), 1,737 | 2.7 (321), 1,676 | |
| 25 nodes, 50 clients, 125 a second | 19.5 (65) | | 16.7 (204) |
| the same, 250 a second | 8.0 (65) | | 9.8 (217) |
| 100 nodes, 20 clients, 240 writers: starved | 432 (8,300), 12 | **60 (3,000), 92** | 231 (8,700), 24 |

We kept bundles. Relays tripled the wait and saved the servers nothing at this size, though they cut the clients' CPU by up to two fifths. Merging was handicapped at 25 nodes, where its five writers
set a shorter pace, and it clearly **won when starved**. That row is no steady state: a write took as long as the run, and bundles saved 60 to 87 a second when the machine was less busy.
But merged batches share one outcome and one deadline, so one stuck range fails them all, and a cancelled batch goes on being retried, perhaps over its own correction.
Both prototypes are in [experiments](../experiments/scattered-writes).

## Results

A quiet 32-core machine, TLS, one thread a node, data in memory, a client for every five nodes, 92 to 415 ranges. Three runs of 4 s each in turn, 272332c → d329a7c, which is before the refusal of writes.
CPU is a node's share of a core, idling included.

| points a second a node | nodes | batches a second | CPU, % | envelopes a second a node | syncs | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| 1,333 | 25 | 33 → 33 | 11-12 → 11-12 | 620-650 → 600-610 | 140-150 → 73-80 | 10-11 → **21-22** | 17-19 → 26 |
| | 100 | 5-132 → 133 | 16-25 → 9 | 570-1,660 → 280 | 160-470 → 33-36 | 44-2,040 → 75-78 | 112-4,510 → 105-112 |
| 5,000 | 25 | 125 → 125 | 27-31 → 14-16 | 2,190-2,320 → 1,260-1,290 | 470-520 → 80-102 | 8-9 → **15-16** | 16 → 22-25 |
| | 100 | 4-30 → 500 | 12-14 → 10 | 420-560 → 270 | 130-190 → 35-41 | over 2,700 → 111-120 | over 3,500 → 200-221 |
| 4.8 writers a node | 25 | 2,200-2,430 → **1,230-1,260** | 44-46 → 13 | 1,000-1,040 → 290 | 110 → 52 | 44-51 → **82-85** | 107-123 → **223-263** |
| | 100 | 2-3 → 1,630-1,740 | 11-13 → 16 | 290-350 → 290 | 100-130 → 75 | over 4,300 → 253-281 | over 5,100 → 584-653 |

At the same load a node of 100 now costs less than one of 25, but only because its waves are longer. In the closed loop a batch costs 2.6 ms at 25 nodes and 9 to 10 at 100, so by
that measure the 80% is **missed**: a piece holds nine points in one and under three in the other. A fixed number of writers on 25 nodes with cores to spare now gets about half as much done, for under a third of the CPU.

A lone writer and district collectors take neither the wave nor, for districts, the bundles. In three pairs of runs on six shared cores, old client then new, a lone scattered writer's p50 was 8.2, 14.2 and 14.3 ms against 8.7, 13.7 and 14.9.
District batches cost 8.2, 12.8 and 12.2 ms against 10.3, 11.6 and 14.2, while ranges went on splitting.

## On separate machines

One core each, 5,000 scattered points and 25 queries a second for each server, single runs, 7d897ee → 52c9f7d. The second has other work in it and heartbeats of 300 ms, and is from before the refusal of writes. A packet costs about 100 µs at each end there.

| servers | points a second saved, of those offered | write p50, ms | p99 | servers' CPU, with time stolen by the host |
|---|---|---|---|---|
| 20 | 99,000 → 99,000, of 100,000 | 134 → **175** | 320 → **303** | 87% → 73% |
| 80 | 740 → 387,000, of 400,000 | none → 702 | over 1% failed | collapsed → 85% |
| 160, second run only | **257,000**, of 800,000 | | most failed | 84%, and the drivers at 99% |

With district collectors those servers were at 34 to 37%. Queries suffer too: their p50 was twice that beside district collectors at 20 servers, and ten times at 80, and most failed at 160. At 80 and 160 the drivers fell behind, which voids the waits.

## What stands in the way

- **A wave costs an envelope to each partner and one back**, and a third where a follower has readers. At 100 µs a packet, that alone should be about a fifth of a core. Longer waves would break the 250 ms.
  Fewer partners, or sending to witnesses late, would cut it. We did not measure with queries running, which is where the local runs flatter.
- **Calls grow with clients times nodes.** At 800 nodes a client would make 10,000 a second (extrapolated). Only relays avoid that, and they need one shared wait in place of three, and a way round a dead relay.
- **Pieces** stop growing only at one for each point. Merging them needs an outcome for each member.
- One stuck range holds up its bundle, and the next for 300 ms. A client's writes that are not wide wait behind its wide ones when those are past capacity.

## Wrong guesses

- We first let a second bundle leave after a fixed 200 ms. When all nodes were slow, that brought the handshakes back. Such overtaking is now limited to eight a second over all nodes.
- We took 100 nodes on six cores for a small copy of 100 machines. They are starved by their own fixed costs, and saved a fifteenth of what 32 cores did, or less.
- A limit on the length of a bundle's list also applied to the bytes of each request, so all but tiny bundles failed. It looked just like the collapse, until errors were counted by their text.

## With sessions and windows

Bundles are now a flag on the calls of a [session](sessions.md). The first [flow control](flow-control.md) made scattered writes worse: on 80 one-core servers with 20 drivers, 72% of them were
refused, and the servers were no less busy for it (70%). Their cost is in waves and not in writes, so narrowing a window only emptied the waves. The gate also went by each write's slowest
call, and the slowest of eighty is nearly always late. Now such calls narrow a window only when their node says that it is congested, and the gate goes by the quickest call.

That did not bring back 0.1.0's result. One run each of 40 s, on 80 servers with 2,000 `daily` queries a second; the drivers fell behind in all three:

| | writes failed | write p50, ms | queries on time | servers busy; stolen, % | packets a second at a server |
|---|---|---|---|---|---|
| 0.1.0 | 0.6% | 490, then 841 | 63% | 65; 10 | 12,900 |
| 7e9e3eb, the same machines | 4.8% | 284, then 389 | 85% | 61; 4 | 8,200 |
| 7e9e3eb, other machines, with more history | 75% | most failed | 37% | 70; 12 | 9,400 |

A third fewer packets leave the node's own CPU higher, 28% against 25%. Once the host throttles the servers, most writes fail, which 0.1.0 was spared at the same share of stolen time.
We suspect that a write needs all of its eighty calls, so that windows which shed a few of each fail nearly all. That is not shown.

What relays could do is *computed* here, and not measured. A flow is one pair of machines, with a request, a reply and an acknowledgement for each departure. These machines can afford about 2,500
packets a second, of which peers take 1,000 or more.

| packets a second at the busiest node | 80 servers, 20 clients | 800 servers, 200 clients | added wait |
|---|---|---|---|
| Direct, a departure each 100 ms | 600 | 6,000 | 100 ms |
| Relays for groups of about √N, a departure each 25 ms | 1,500 | 3,500 | 75 ms |
| The same, each 100 ms | 600 | 1,750 | 300 ms |
| To partners of the leaders, who put the pieces in the envelopes that they send anyway | under 100 | about 400 | two waves, 160 ms |

So relays gain nothing at a hundred machines, and at a thousand they cannot also keep the wait under 250 ms. The last row is the only one whose packets fit, and it is not built.
