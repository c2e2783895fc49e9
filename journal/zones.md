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

**Not built:** a machine that returns after it was replaced still drops its files, and does not offer them.

## A drain that lasts

The leave is an empty file in the node's own folder. A cluster setting would also reach a node that was down, but such a node can hand nothing over, and every leader would have to read it.
The file is written off the loop, and a failure to write it does not stop the leave, since a bad disk is a common reason to leave.

## Unchecked files

They have their own count, but stay in the list of problems, below all others. Moving them to the warnings would have been tidier. But scripts that wait for an empty list before they touch a disk would then have gone on too soon.
