# Zones, drains and health in a fleet

## The problem

A review of commit abbebab found three things that only a fleet meets.

- Placement was content with two seats in a zone. With five zones a quarter of the ranges used all five, so a lost zone and one crash stopped 5 of 493.
- A zone that was silent for ten minutes was copied away, and copied back when it returned. At five years that is 360 TB each way, by calculation.
- A range counted as under-replicated while a rebooted keeper read its files. With 60 reboots a day, a five-year cluster would hardly ever be healthy.

## Using every zone

| option | outcome in the balancer's model |
|---|---|
| Count each shared zone as a fault, like a third seat in one. | Not built: one machine in a zone of its own would get a seat of every range. |
| Count a further zone only on a machine with under 1.5 times its share of seats, and keep it up to twice. | A lone machine among 40 still got 2.5 and 2.7 times its share, on two seeds. All leaders acted on reports that were 3 s old. |
| The same, with each leader's chance divided by the number of nodes. | Chosen. 1.6 and 1.7 times. With 4, 5 and 10 equal zones, every range uses all that it can. |

We had guessed that the two thresholds alone would do. They stop flapping, but not a herd.

On 20 processes in five zones, under a checked load on busy cores, all 324 ranges used five zones (commit 78fea75e, one run). A lost zone with a crash beside it stopped no range and failed no call,
nor did three more crashes. 25 million points were read back right.

## Waiting for a zone

Each leader judges a zone by its own partners, since it has a dozen or more and they span the zones. Asking the tree would add a message for no better answer.

The wait is a setting of its own. As a multiple of `--repair-after` it would change whenever an operator tuned that. It ends early for the three things that waiting could spoil:
a last copy, a log that nears its bound, and a disk that the growing logs could fill. In the run above the zone was away for twice `--repair-after`. It kept its seats, and the cluster was healthy 2.5 s after its return.
An hour's absence has been run only in the model, where nothing moved.

## Keeping five zones

[A fault run](final-check.md#the-check-of-95adf3b3) on ten machines left a range with two seats in one zone, and a later loss of that zone and a machine stopped it. We had read that as one bad choice for a paused machine's seat.
The logs and the balancer's model showed five causes, and the seat in question was one of the paused zone's own.

| cause | now |
|---|---|
| A leader with only one partner in the silent zone did not take the zone for dark, and replaced the seat after `--repair-after`. A range that was down to one copy did so after 5 s. | A seat whose replacement would cost a fifth zone waits for `--repair-zone-after`, unless a partner in that zone answers. A witness takes the copy. |
| The other machine of a zone was a last resort, because it had been given a seat of the range in the last 30 s and had passed it on. | Only a machine that failed to take the seat is a last resort. Balance still avoids both. |
| With three of ten machines away, the survivor of a zone had 2.004 times the mean seats, so its zone counted as too small. | A repair keeps the zone, and its size is judged afterwards. |
| Balance could take the only seat of a zone from a machine with over twice its share, though the zone had room elsewhere. | A zone counts while any of its known machines has room. |
| The lottery that protects a small zone also slowed the return to a large one. | A zone that can hold a seat of every range is taken up at once. |

The price of the first is that a range has four live seats for up to two hours, if a zone's only machine dies. It has three copies meanwhile, and survives any one more zone.
Mending quickly without waiting would have been simpler, but leaves some seconds after every outage in which the promise is false.

The simulator then showed a last copy that waited 8 s for a move to a machine in the silent zone, which the tree was still offering. Such a range now makes a witness a keeper first.
One seed in 80 still waited 10 s, since its move began just before the second keeper counted as lost. So a last copy now gives up any move to a silent machine after 2 s.
We had also blamed small pieces for slow copies in that story. In fact a simulated copy draws its source by chance, and waits 5 s for a paused one.

In the model, a zone and a machine were away for ten minutes, in turn, among 10 machines and among 30. Every range had five zones at the end of none of 20 such outages at 788cbf3a, and of all 120 now.
The table has the seconds until every range used a zone again that had been given up. Each cell has two seeds.

| machines | 10 | 30 | 100 | 300 |
|---|---|---|---|---|
| 788cbf3a | 28, 51 | 57, 60 | 96, 111 | 355, 361 |
| Now | 9, 10 | 9, 10 | 12, 15 | 19, 20 |

Three runs had 20 processes in five zones, with `--repair-after 10s` and a checked load, on four busy cores and folders in memory. The last two were at d67b76f5. A zone of about 12 MB was killed for 40 s.
No history was copied then, or in the 20 s after its return. Then a zone and another machine were killed together for 20 s, three times, each as soon as the last had healed. Every range kept five zones, and all 15.75 million points were read back right.

| run | failed calls | ranges that `status` called unavailable at once, of about 220 |
|---|---|---|
| 1 | none | none |
| 2 | **Six reads,** in an outage during which starved nodes were held up 15 times | **1** |
| 3, asking five times as often | none | **3,** each for under a second |

Each alarm in the third run came just after a split, and said that recovery needed a silent node. The simulator gives the same words in 56 of 100 seeds, from the new half's leader before its first reports.
We first blamed the new seats of repairs. Extending [the grace below](#a-leave-that-never-ended) to ranges with a silent seat cleared all 100 seeds, but has not been through the other stories, and is not in the code.

## A machine that returns after it was replaced

It used to delete its files, and was then filled from nothing. It now offers each store to its range for a minute, and a keeper that has files already copies only its hole.

| option | verdict |
|---|---|
| Offer every store that no seat feeds, and let the price of balance decide | Not built. A machine that has just returned still reports its old seats, so it would look full and be turned down. And every ordinary move would keep its files longer. |
| Offer a store only if its seat went without its seeing the move begin, and take every offer that harms no zone | Chosen. The layout from before the absence was balanced. Offered bytes count as held, so nothing else is sent meanwhile. |

Fifteen processes in five zones had 68 million points and a light, checked load, on busy cores. A zone of about 50 MB was killed for 25 s, with both waits for repair at 5 s. The figures are MB of `meterline_repair_bytes_total`, to 30 s after the cluster was healthy again. Every point was read back right.

| | while it was away | after its return |
|---|---|---|
| 64309f2 | 49, 44 | 67, 91 |
| With offers | 52, 51, 50 | 17, 9, 8. In each run 0.7 was for the offers, and the rest for later moves for balance. |
| With offers, but the history's last part not yet flushed when the zone went | 47, 49, 50 | 30, 40, 24 |
| With the default wait for a zone | 0 | 0, beside the log |

A source sends whole files, so what a keeper missed begins at the last checkpoint before it left. That is an hour at most, but here it was much of the history. A real hour's absence was not run.
A range that has split meanwhile takes an offer only for its left half, and one that has had a delete takes none.

Three things were wrong at first.

- Offers alone left 27 MB, since ranges moved keepers into the returning zone for the sake of a fifth zone. A witness does as well.
- A leader remembered an offer after it had taken it, and made the same keeper again each time that it was dropped as spare.
- In the simulator, a machine that was still catching up elsewhere was seated, given the lead, and refused the writes. It now offers only once it has kept up for a second.

## A drain that lasts

The leave is an empty file in the node's own folder. A cluster setting would also reach a node that was down, but such a node can hand nothing over, and every leader would have to read it.
The file is written off the loop, and a failure to write it does not stop the leave, since a bad disk is a common reason to leave.

## A leave that never ended

In the simulator's seed 6449690992 at 788cbf3a, a node with no seat was still leaving after 90 s. Such a node waits for 20 s in which no range is unavailable. After each move, a new leader that had
no reports yet called its range unavailable for a quarter of a second, and the moves were never 20 s apart. A majority has just voted for such a leader, so for its first second it now says only that the range may lack a copy.
Letting the node overlook short spells would have left the false alarms in `status`.

## Unchecked files

They have their own count, but stay in the list of problems, below all others. Moving them to the warnings would have been tidier. But scripts that wait for an empty list before they touch a disk would then have gone on too soon.
