# Level waves

## The problem

With [couriers](couriers.md), 350 one-core servers saved a calm load with a p99 of over 3 s, and a tenth of the batches had to be sent again. With a tenth of the meters new they saved almost nothing.

The counters of those runs showed where the time went. **From 30 to 70% of first offers came back as `again`,** and a batch has 50 offers, so nearly every batch went round twice. A third of the writes also had no spare ticket, which costs half a beat.
A range refuses or turns back a piece as a whole, and a wave's piece has points of most of its 160 members. So one rare event anywhere in the cluster delays every batch of that beat.

**We first blamed new meters alone, and were wrong.** With that mended, 30% still came again beside only 17 new meters a second. There were four causes:

| event | remedy |
|---|---|
| A new meter | The piece goes again without its sender. We had rejected this as sparing no batch its wait, which is true only if each has a new meter. |
| A new leader, which took all before it for written. By the code, that turned back each wave until its oldest ticket was renewed, some five waves later. | Keepers keep the last six waves' batches, and a new leader's trail begins with their series. Couriers also give a spare ticket the newest date. |
| A contended key | The leader names the series, and the piece goes again without their senders. |
| A split | None. No ticket knows of the new range. |

## The model

[`fleet`](../experiments/gathering) had been too kind. Batches now come through every node. Hosts take two fifths of the time from one machine in fifty. A repeated directory entry needs a look-up, and an entry off the beat costs its five seats.
The plan is the tree's own. At that stage the old code had a p99 of 1.6 s on 210 servers, as it really had, and never drained its start on 350, which it really did. The model still has no splits, contention or moves of leaders.

## What each change gains

These are 350 modelled servers with 400 batches a second, from a cold start. At 15 s a gatherer, a courier and five others fall silent. Each row leaves out one change, in one run.

| without | failed tries at the start | calm p50; p99, s | failed tries after the deaths |
|---|---|---|---|
| Nothing | 4 | 0.9; 1.6 | **0** |
| A gatherer recalls the doubted points of a range that it reaches. The rows below lack this too. | 4 | 0.9; 1.6 | 22 |
| A failed gatherer's successor recalls its offers in one wave. | 4 | 0.9; 1.6 | **5,913, and rising** |
| A piece goes again without its new meters' senders. | 161 | 1.5; 3.5 | 1,763 |
| Landmarks, which bring the largest span from 156 ranges to 91 | 3,771 | 0.9; 1.6 | 37 |
| A wave asks each 0.2 s who succeeds a silent leader. | 3 | 0.8; 1.3 | 305 |
| Any spare tickets | 50 | 1.2; 2.0 | 23 |
| No door refuses a carried wave. | 26 | 0.9; 1.3 | 1 |
| Gathered directory entries | 5 | 1.0; 1.4 | 11 |

The calm p99 wanders between 1.3 and 1.6 s from one 5 s to the next. The doors' row looks harmless, but an earlier build with larger batches never drained its start without it.
A busy courier refused the pieces of the twelve ranges that it leads, and nearly every batch needs one of those. In a real collapse, too, most refusals were couriers'.

With a tenth of the meters unknown, **nothing is saved in 45 s without gathered entries.** With them the backlog is gone by then, though 1 to 3% of the batches were given up after 30 s.
Doubling the beat while many meters are new drained a full cold start on 140 servers in 25 s; without it the backlog still grew at 35 s.

| servers; batches a second | largest span | messages a second at the mean gatherer; the busiest | at couriers | p50; p99, s | failed |
|---|---|---|---|---|---|
| 140; 160 | 79 | 290; 460 | 240; 300 | 0.7; 1.1 | none |
| 350; 400 | 91 | 330; 640 | 360; 480 | 0.9; 1.3 to 1.6 | none |
| 1,000; 800 | 94 | 360; 690 | 430; 670 | 0.9; 1.4 | none |
| 3,000; 800, reached over 20 s | 128 | 350; 880 | 590; 1,020 | 1.2 to 1.5; 1.8 to 2.1 | none |

Before, the busiest gatherer on 3,000 had 1,960 messages, and under half of the batches were saved.

With other seeds and moments, and slightly later builds, 0, 0, 2 and 14 tries failed after the deaths, of 2,000 batches.

On 700 servers, with 8% of the hosts bad, a cold start's backlog was gone by 20 s, and not 30, once lost races stopped ruling a gatherer out.
Cold connections lose them, and each write that then strayed to the next node made that find and dial a whole span.

## On separate machines

Each run had 210 one-core servers, 12 million meters and 240 batches a second. The hosts were worse than [before](couriers.md#on-separate-machines): 6 to 22 servers lost over 15% of their time before any load.

| build | calm | four servers killed | the outage |
|---|---|---|---|
| The old writes, as a control | **Collapsed** from the first 15 s | | |
| Parted pieces, gathered entries, landmarks and couriers' tickets | **Collapsed** from 30 s | | |
| Also legacies, gathered recalls and open doors, on the control's machines | All saved; p50 1.4 to 1.8 s, p99 2.6 to 2.8 | Six batches were sent again. | **Nearly all given up** |
| Also contended keys, and [the new reads](outage-on-a-fleet.md) | All saved at the first try; p50 0.85 to 0.97 s, p99 1.4 to 1.7 | Four were sent again. | None given up; p99 3.8 s, then 2.0 |

In the third, the recorder's contended corrections shared a range with real feeders, or so we infer from the times. That one span sent most writes round several times.

## A cold start

With that last build and no meter loaded, **no batch was saved in 130 s.**
Ranges split by load, and by the number of their gatherers over half soon were the directory's. Their waves left whenever they were ready, so their entries shared no envelopes or syncs, and most machines were saturated.
Meanwhile all points went through 13 gatherers. No registration ended within a write's time, and each repeat began again.

The model had one directory range for each machine, and eleven of points. With four and three, and 8% of the hosts bad, it fails in the same way.

| as each change was added | batches saved a second, of 240, in the first 40 s |
|---|---|
| As run | 0 to 4 |
| A busy directory's waves leave at the beat. | 14, rising to 91 |
| With under seven ranges of points for each node, spans are cut up to four times smaller. | 20, rising to 535; the backlog was gone by 45 s. |

With all 20 million meters unknown on 350 grown servers, it is gone by 55 s, and 6% of the batches are given up meanwhile. **On 350 real servers it [still failed](separate-machines.md#what-the-last-runs-settled),** so the model is too kind.

## What failed

| idea | verdict |
|---|---|
| A top of 1,024 ranges, for finer spans | Not built. It would add nothing under 4,000 ranges, and sixteen times the top's traffic above, by calculation. |
| A write leaves a busy courier for the next. | Built and removed. On 1,000 servers a backlog then never drained, since each write dialled new couriers. Clients that also stayed away moved as a herd, which was worse. |
| Every sequel leaves its courier within 0.1 s. | With many new meters, gatherers were saturated by parcels. Only lone ones go at once. |
| The successor saves a dead gatherer's offers under their old tickets. | Not built. It must first learn its ranges' indexes, and a recall does that on the way. |
| Modelling with batches of 500 points | It hid that senders' own recalls collapse the cluster, since each then meets an eighth of the ranges. |

## A quiet cluster

[Credit](pacing.md) has since replaced this rule, and the doubled beat for new meters.
In a cluster whose beat is 50 ms or less, an offer now has a wave of its own while there are under five a beat and the ranges answer in half a beat.
In the `calm` job, three runs each in turn, **a write's median fell from 34 to 47 ms to 18 to 23. The servers took 8.0 to 8.9 cores, where they had taken 6.3 to 7.1.** The host was busy, and no p99 moved beyond the noise.

## The two weakened checks

Both are as they first were. A wave no longer writes to the directory as a sender does, so the stories can again forbid all senders' calls.
And a sender whose connection to its courier has only broken now repeats its offer, even if that node is its gatherer too.

## What is left

**The p99 is not under a second.** A write waits up to 0.5 s for its beat, and then for the slowest of all ranges. A shorter beat would cost every machine more entries.

A full load that meets cold gatherers fails at first, since every first wave only learns its ranges. On 1,000 modelled servers the backlog was gone by 25 s. On 3,000 nothing was saved in the 10 s that we ran.
A cold start on a few large servers, which have no couriers, was not measured.

The Spin model has neither parted pieces nor the newer dates. The simulator's stories and seeds cover them.
