# Couriers

This is the design as first built. [Level waves](level-waves.md) has since mended most of what it left.

## The problem

[Gathering](gathered-writes.md) held on 70 one-core servers, and [collapsed on 350](separate-machines.md#the-collapse-on-350-servers). Every gatherer heard from every batch, and a slow one heard more:

- One that took two offers a second was refusing 2,277 requests for tickets. A fifth of its CPU went in handlers that, by the code, were answering its waiting senders' Hellos.
- A wave that gave up sent each of its members to some 90 ranges, which they had first to find and dial. The nodes that did so were often gatherers too.
- A batch needs every span. So one saturated gatherer failed them all, and their repeats came to five times the load.

## The model

The full simulator needs three minutes for 80 machines. So [`fleet`](../experiments/gathering) runs the real writers and gatherers against ranges that only answer.
A message costs 150 µs at each end, 45% of a core is free, and machines differ by up to a half. Those prices were read from the collapsed run. Failed batches are sent again each second.

With the old code it held at 70 servers. At 350 it saved nothing, **even with no new meters and no slow links**. We had suspected both. They make it worse, but a cold start is trigger enough.

## The options

| | verdict |
|---|---|
| Each sender bundles its calls to a gatherer. | No gain, by calculation. A sender has about one batch a beat. |
| Two gatherers for each span | It would halve the calls once, and double every range's entries. Not built. |
| A sender hands its whole write to another node. | Rejected. That node cannot tell whether the sender is still there, so a late write could undo a correction. |
| A piece with a new meter is sent again without that member. | It would spare most offers their sequel, but no batch its wait, and would add a call. Not built. |
| [Couriers](../docs/internals/architecture.md#couriers), which only pass requests on | Chosen. Tickets and receipts stay between the sender and the gatherer. |

## What each change gains

These are 350 modelled servers with 400 batches a second, half a new meter in each, and links that stall for the first 5 s. Each row leaves out one change, in one run at efc5c0df.

| without | the backlog is gone by | else |
|---|---|---|
| Nothing | 25 s | Then a p99 of 1.6 s, and 856 messages a second at the busiest gatherer. With no new meters, 0.9 s and 710. |
| Couriers, and all that depends on them | never | Nothing is saved, and gatherers have 2,400 messages. |
| The client's throttle | not in 30 s | It stays at 3,600 batches. |
| Spans of 45 ranges, and not 81 | about 35 s | Nine batches are given up. |
| More patience with a node that has lately been slow | 30 s | 1,288 recalls at the start, and not 69 |
| Answers that wait for one another | 25 s | A fifth more messages while it drains. **Writes are then 0.1 to 0.2 s sooner,** which we gave up for the room. |
| Waves that keep their points | 25 s | With seven machines dead, 95 batches are sent again, and not 57. |

These were measured as they were added:

| change | gain |
|---|---|
| A dead courier's offers are repeated by another, and not recalled in every range. | From 407 failed batches in the next 5 s to none |
| Crews | From 723 messages at the mean courier to 559, and from 691 at the mean gatherer to 582 |
| A vast span has every second beat. | On 1,000 servers, from 672 batches a second to 939 |

A search that asks for all of a wave's ranges, and one Hello in each gap for all who wait, were not measured alone.

**What failed.** Couriers alone collapsed too. Each refused share came back in a parcel of its own, and writes began before the refusals had reached them.
With those mended, no limit on a gatherer's queue drained a backlog with new meters, at 50, 100 or 400 ms. All senders were let in together, saved most of their points, and ran out of time. Only the sender sees that, so the throttle is there.

Waves first kept their points while any seat answered. The simulator then found gatherers that reached only followers, whose senders could have reached the leader. Now only an election counts.

## On separate machines

One run had 210 one-core servers, 12 million meters and 2,448 ranges (commit 9075130c). All 240 batches a second were saved, with a p99 of 1.5 to 1.7 s. **The old code was not run at that size.**
In the 20 s in which four servers were killed it was 2.4 s, and 50 batches were sent again; the outage began at their end.

In that outage **nine in ten batches were given up**. About four machines sat at their hosts' limit, each refusing 1,300 to 2,000 scans a second. Their writes waited with the scans, and so were refused too, and nearly every span had a range there.
We modelled a quarter of 210 servers stalled for half of the time. These are batches saved a second, of 240, as each change was added:

| | no new meters | half of one in each |
|---|---|---|
| Stalled machines refuse half of the writes. | 0 | 0 |
| A few writes may always wait while reads are refused. | 155 | 70 |
| The throttle leaves room for the calm rate. | 168 | 66 |
| A ticket comes with a spare. | 215 | 100 |

With new meters a batch needs two or three rounds of four hops, which such stalls stretch past its 3.5 s.

**On 350 servers it failed again** (commit efc5c0df): for a minute about 1% of the batches were saved, even beside few queries. Half of the drivers missed the start, and a tenth of the meters were mostly not loaded.
Couriers were a third to a half idle, and no gatherer was saturated as before. But some 40 gatherers gave back about a third of their offers for the senders to write alone, after 2 s, and had half as many packets again as the rest.
That share fell by three quarters in two minutes, by when most repeats were getting through.

We take the cause to be new meters, though no counter shows it. Each wave registers its own, with a call for nearly every one, since the directory is not in the order of the spans. It gives them up after a second, and their senders then have no time left.
With 20 new meters in a batch the model saves only half, and waiting longer for the directory does not help. It does not reproduce the lasting share that went alone. Directory entries probably need gathering too.

With every meter loaded, [350 servers saved all calm batches](separate-machines.md#earlier-figures), though a tenth needed repeats. That supports the guess. The outage's writes failed there too, so the model above was too kind.

Small clusters are unchanged. On 16 local nodes, in three turns on crowded cores, a point cost 11.3 to 13.0 µs, and 12.0 to 13.7 before.
On one 32-core machine, 104 nodes with about 180 ranges gained nothing from couriers, and their p50 went from 0.35 s to 0.65 or more. So couriers also need 500 ranges.
That is one pair of runs. In two more the host withheld the cores, and both builds failed most writes in a round.

## What is left

**A gatherer's cost is still not level,** because spans can be cut only at the 256 ranges of the tree's top. These are modelled, from a cold start.

| servers; batches a second | largest span | messages at the mean gatherer; the busiest | outcome |
|---|---|---|---|
| 350; 400 | 121 | 470; 710 | Held |
| 1,000; 800 | 290 | 640; 990 | It kept up, but after 35 s an eighth of the tries still failed, with one courier at its limit. With new meters, about 300 batches were given up in 70 s. |
| 3,000; 800 (at bd57745e) | 819 | 800; 1,960 | **Under half was saved.** |

A range of the top could publish a few keys at which to cut its subtree. And clients choose couriers by lot, and leave one only when it fails, so a busy one stays busy.

When a gatherer and several leaders die together, 1 to 3% of the next five seconds' batches fail once. Its successor must first find and dial its ranges.
