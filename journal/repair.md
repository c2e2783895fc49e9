# Repair

## When

Copying a machine takes long, so most absences must copy nothing. Each row was a way to start a needless copy, or to miss a needed one. *Model* figures are simulated, with the rule switched off.

| case | without the rule | rule |
|---|---|---|
| A long partition heals, and some nodes answer sooner than others | 107 copies on 12 machines (*model*) | A leader trusts a silence only after 2 s with a majority. |
| A 30 s pause shifts reads and leads, which looks like imbalance | 2 copies on 24 machines (*model*) | Seats stay put during a short absence and for 30 s after. |
| A new leader has no reports yet, or a keeper has just restarted, so one copy seems left | found by reading | Such keepers count as copies. |
| A node answers, but its seat never starts or its copy never ends | short for ever | It is replaced after `--repair-after` and a minute with no progress. |
| Moves for balance fill a node's four copy slots | repair waits | Balance sends nothing to a node that is copying two. |

The first version of the second rule held only keepers, for 15 s, and the model still made a copy: passing the leads back had lowered the friction for everything else.

On processes, a 30 s reboot (9 nodes) and a 30 s pause (12 nodes) under load moved no seat and copied no history.

## Where

All the leaders that lost a machine choose at the same moment, from the same reports. Each adds a random handicap to its candidates, and another for each copy under way. In the model, 6 of the 7 machines left in the zone took part, the busiest with 29%;
without the random part, 5 and 35%. With exactly three zones only the lost machine's own zone can take its copies, which cuts the number of helpers to a third.

## Speed

`meterlab balance lose-node --nodes 12 --zones 0 --meters 20000 --history 48 --points 2000 --queries 5`, on a shared and overloaded 32-core AMD EPYC, over loopback, with warm files. One run each.

| `--repair-rate` | copied | nodes that copied | time from the first move | extra CPU, all nodes |
|---|---|---|---|---|
| 64 MiB | 90 MB, and 71 seats moved | 10 of 11 | under 2 s, nearly all in the first | 2.8 s |
| 2 MiB | 91 MB, and 71 seats moved | 9 of 11 | 73% in 3 s, 94% in 7 s, all in 11 s | 3.2 s |

So a byte costs 31 to 35 ns of CPU at both ends together, seat moves included, and the throttle is the limit. The end is set by the unluckiest node: the throttled run took as long as 4 nodes at the full rate would, not 9,
although each node's first second is free of the throttle.

### Extrapolated: a machine with a year of data

Not measured. Four million points a second for a year, at about 0.9 bytes a point, in three copies over 3,000 machines, is 115 GB a machine, in some 75 ranges of 1 to 2 GiB.

| case | nodes copying | time at 64 MiB a second each |
|---|---|---|
| No zones or many: 35 partners, 45% efficient as above | 16 in effect | 2 minutes |
| Three zones: 11 partners in the lost machine's zone | 5 in effect | 6 minutes |
| One new machine takes it all, as when joining | 1 | 30 minutes |

A node copying at the full rate would spend up to 2 cores between it and its sources, so a one-core machine will be slower than this, as will a disk or a link under 64 MiB a second.
The ten minutes of `--repair-after` are most of the time that a range has two copies. A range with one copy waits 5 s, and then about 30 s for 2 GiB.

## Open: a disk that fills during a split

`TestFullDiskShedsItsRanges/injected` failed in two runs of the whole suite and passed in 18 repeats. Each time the disk filled just after a split, and the node's count of ranges had not fallen 90 s later.

We guessed at two stuck states and ended both in 5bf4334: a learner that reports but never catches up, and a change that Raft declines silently. The guess was wrong, or not enough: the second failure came on that commit. There the full node began two splits in the second that it filled, and logged nothing more, while a range led elsewhere left it at once. The simulator's full-disk story passes, so it does not reproduce this.

`TestShortAbsenceCopiesOnlyWhatWasMissed` failed once, when a copy for balance began at about the time of the kill. We tried two versions of the test that wait for such copies to end. Both could hide a copy that the absence caused, so the test stands as it was. Whether it or the balancer is at fault is not known.
