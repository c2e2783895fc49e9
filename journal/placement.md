# Placement

Figures marked *model* are simulated, by internal/node/balance's tests with seed 0 and three zones.

## Partners

Each partner costs heartbeats and two connections, so their number must not follow the cluster's. But a lost machine is rebuilt by its partners, so there should be many.

Two designs were weighed and not built. Fixed groups or a ring of names bound partners exactly, but need a way to find one's neighbours, and keep a hot district's ranges inside one group.
A hard limit can leave a joiner, or a repair, with nowhere to go. Instead each machine reports how many ranges it shares with each partner, in three bytes a partner, and a tie has a price
in the balancer's cost: nothing up to 20 partners, and less the more ranges the two already share.

| *model*: partners, median (most) | 100 machines, 4 minutes | 1,000 machines, 7 minutes | most bytes over the mean at 1,000 | witness moves in the last minute at 1,000 |
|---|---|---|---|---|
| no price | 50 (64) | 69 (104) | 1.18 | 1 |
| price 0.3 | 34 to 36 (44 to 51), five seeds | 43 (69) | 1.27 | 248 |
| price 1 | 32 (45) | 36 (63) | 1.31 | 339 |
| 0.3, and half of the looks go to targets that need no new tie | 31 (39) | 35 (61) | 1.25 | 39 |
| the same, and partners beyond 40 count thrice | 32 (39) | 35 (47 and 53, in two runs) | 1.23, 1.25 | 20, 31 |
| **the same, and ties are cheaper for a machine that is still filling** | 32 (40) | 36 (56) | 1.21 | 82 in two minutes |

We had guessed that the price was the knob. It mostly bought imbalance. The trouble was that a random target rarely saves a tie, so tidying went on for many minutes.
Even with no price the count grows less than we feared, since most targets are partners already and both halves of a split have the same seats.

Ties were the one measure with no margin, so witnesses went on trading them long after bytes were even, and no cluster of 100 or more came to rest in two minutes.

| *model*, 1,000 machines | witness moves in the third minute | in the seventh | partners at the end |
|---|---|---|---|
| no margin | 635 | 46 | 36 (51) |
| a margin of 35% | 138 | 6 | 39 (**71**) |
| the same, only up to 40 partners | 457 | 11 | 38 (53) |
| **the same, only up to 48** | 64 | 2 | 38 (52) |

A margin for all leaves the founders with the partners that they gathered. A limit of 40 is too near the median to calm anything.

The bound is soft, and does not hold while a large cluster first fills: after one minute one of 1,000 machines had 292 partners, and after two the most was 64.
That was worse (813, and 241) while new leaders cut a range finely before the founders had let go of it. The cut now follows the fullest machine that has a seat.

## Zones

Zones outrank the cost. A move for balance may not leave a range with more seats beyond two in a zone, or with keepers in fewer zones. A keeper's successor takes a witness's seat,
so with three zones there is always a way to move a keeper inside its zone.

When one zone of three is gone for good, a fifth live seat would have to be a third in one zone, which could then acknowledge a write alone. We leave that seat empty and promote a witness, so there are three copies and
four voters. The price is that one more loss leaves no slack, and that such ranges are not balanced. `node forget` overrides it.

## Disks

Bytes are compared as a share of the node's data plus its free space, not of the disk's size. Otherwise a disk that something else has filled looks empty once it has shed its ranges, and is sent them again.
With disks of 1, 2 and 4 units, the fullest was at 1.17 times the mean share (*model*). The mean is of bytes, not of shares, which one tiny disk would swamp. On processes, disks of twice the size come to keep over 1.5 times as much (`TestLargerDisksKeepMore`).

## Joiners

The tree shows the same few light machines to every leader, so a stranger is chosen less often the larger the cluster. Among 1,000, the price of ties then held a joiner at 0.68 of its share after a minute;
with the discount above it reached 0.96. A joiner stops at the margin: 0.78 to 1.04 of its share among 24 (*model*, also with 2 GB ranges), and never above its final share.
