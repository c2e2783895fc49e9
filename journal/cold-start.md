# The cold start

**The problem.** [484 one-core servers](where-the-time-goes.md#on-484-one-core-servers) saved almost none of 40 million new meters, long after their ranges had been placed.

**The result.** [On 120 servers](where-the-time-goes.md#on-120-one-core-servers) writes no longer stand still, but 58% of the batches were given up.

**We blamed repeated registrations, and that was only a part.** Summed over the servers, the counters show under ten offers a second in most of the 100 s after the ranges were placed, beside 25,000 requests for tickets.
A write needs a ticket from each of about 100 gatherers. A few of those, whose hosts withheld a third of the core, refused every request as busy, though they had nothing to gather.
So no write began, and the repeats kept them busy. Offers came back at second 165, when most collectors had given up.

A repeat costs its node about 10 ms, of which 4 are in the process and the rest in carrying its body. At 25 a second that was a quarter of each core.

## The changes

| change | reason |
|---|---|
| A busy node turns writes away only while it has held an offer for a second. | Refusals then shed the load that they are about, and stop when it has gone. |
| A gatherer remembers each meter that it has registered, and vouches for it in later waves. | A try that has time for one wave always gains something. It is noted entry by entry, since a whole registration waits for the slowest of 30 spans. |
| A write that its client's throttle has kept out fails at its end, and not after 1.1 s. | Its repeats come half as often. |
| With couriers, a span's beat doubles again while a quarter of its ranges have new meters. | [Pacing](pacing.md) had dropped that rule. It is right to, where the beat follows the cores, but couriers' beat has no room for a second wave. |

## In the model

[`fleet`](../experiments/gathering) had been too kind again. It now charges for each repeat's body, can keep some gatherers busy, and turns a piece back if another batch has just brought one of its meters.
With two busy gatherers it fails just as the real servers did. These are 120 servers, whose share of the utility is 96 batches a second. Cells are the percent of 40 s of batches that were saved, for three seeds; 96 or more is no backlog.

| | all new; 100 a second; two busy gatherers | all new; 150 | an eighth new; 200 |
|---|---|---|---|
| None of the changes | 0, 0, 0 | 14, 4, 6 | 2, 1, 3 |
| **All four** | **96, 99, 98** | **98, 27, 98** | **91, 39, 23** |
| Without the rule for busy nodes | 0, 0, 0 | 98, 98, 98 | 74, 57, 60 |
| Without vouching | 96, 98, 97 | 96, 11, 97 | 57, 28, 40 |
| Without the late refusal | 97, 99, 97 | 97, 10, 61 | 14, 6, 1 |
| Without doubling | 98, 97, 70 | 24, 6, 14 | 12, 11, 13 |
| With [rejoining](../experiments/gathering/rejoin.patch) in place of doubling | 98, 98, 98 | 96, 97, 92 | 99, 98, 99 |

**Vouching, the fix that we set out to make, gains least here.** It matters only where no try has time for a sequel, and there the simulator's cold start never ends without it.
The rule for busy nodes ends the one total failure, and costs something where gatherers are full of their own work.

**It is a cliff.** On 300 modelled servers the busiest gatherer needs 35% of a core while all meters are new, and 16% afterwards. With 45% to spare, drafts drained in 15 s. With the model's usual 30% none did, and 484 such servers still save only 3%.
The cost is in waves and parcels, and hardly in points, so letting fewer writes in does not lower it.

| what else was tried | verdict |
|---|---|
| Rejoining: new meters come again in the next ordinary wave, vouched for, and have no sequel. | The best above, and not applied. With 2% new meters it adds 0.3 s to the median, a draft did not save 484 servers either, and it has not met the simulator. It is the next thing to try. |
| Doubling for any large sequel with a new meter, as in the runs above | The sequels that follow a death then doubled the beat too, and the test of seven deaths failed. Two of those runs were repeated with the present rule, and did as before. |
| Doubling only once registrations take 0.8 s | Too late: the backlog had formed by then. |
| Sequels that leave at the common beat | Worse in all four runs. |
| A throttle of at least six or eight writes a client, in place of two | Worse. Requests for tickets fill the couriers. |
| Refusing whenever a busy node holds any offer | Under a fifth was saved, since it nearly always holds one. |
| Refusing a body before it is parsed | Not built. It would save 4 ms of a repeat's 10, and the door cannot tell a scattered body from another. |

## Safety

Vouching does what a sequel does, later. Three conditions keep it so, and each has a story.

- Every ticket of the wave is later than the entry. An older one's sender may have given up before a delete by meter, which then found no feeder.
- The range judges by the stamp at which it asked, so a loss in the directory or a new rule of ids voids it.
- It gives no turn. The leader takes the meter for stored, and still asks for any that another feeder has made yield.

**A story found another bug.** A summit of the tree that restarted before it had stored the top, and led no range, never got another, since the others all had one. As a courier it then knew no gatherer. They now nominate their ranges while its copy is empty.

## Loaders by district

Two of 16 loaders gave up on 484 servers, after one request had failed for a minute. The benchmark kept only the last try's error, which was its own time-out. It now keeps the one before too.
Such a batch goes straight to a few ranges, but its new meters' ids lie all over the directory. Its node then had to find and dial about 480 ranges within 3.5 s, and each repeat came through another node.
The two last nodes were indeed saturated for 5 to 15 s, with four times their usual packets. We infer that this was the cause. **Such a write now offers its entries to the directory's gatherers,** as a wave does.
