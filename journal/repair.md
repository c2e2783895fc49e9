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
without the random part, 5 and 35%. With exactly three zones only the lost machine's own zone can take its copies, which cuts the number of machines that share the work to a third.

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

## A disk that fills during a split

`TestFullDiskShedsItsRanges` failed in two runs of the whole suite and passed in 18 repeats. We guessed at two stuck states from the
logs and ended both (5bf4334), and it failed again. What worked was to stop reading and make the race likely: a scratch test filled
the disk within 8 ms of the log line for a split, and at least three runs of twelve stuck.

A follower applies only what it has synced. A full node cannot sync the split, so its seat in the right half never starts, and the
rule that empties full machines looked only at seats that run. The right half then had two whole keepers and no floor, and the left
half may lose no keeper until the right has one. Both would have waited eleven minutes for the rule on ailing seats. The earlier story
in the simulator filled the disk after the split was applied, which is why it passed. Seats that have not started for 2 s now move too,
and the scratch test passed twelve of twelve.

Asking what else is live, whole and useless found a worse case. A keeper whose disk hangs for good gives up its leads, and nothing more
happened: the floor stood still, and in the simulator every range that it kept refused writes once its log was full, with one machine
at fault. A stalled disk now counts as ailing, and its keeper is replaced once the log is half full. Our first fix made a fourth keeper
and then, as the cheapest spare, dropped that same one again.

## Copies around a short absence

`TestShortAbsenceCopiesOnlyWhatWasMissed` failed once, and both the test and the balancer were at fault.

- With no absence at all, six clusters that had been still for 3 s began six more copies in the next 30 s. The test blamed the absence
  for one that began just before it. Two versions that waited for such copies to end were rejected in review, since they could hide
  one that the absence caused. Nodes now log when they notice a silence and what each copy brought. The test leaves out exactly the copies
  that a leader began before it noticed, and counts from before the absence.
- That version failed at once, by one range. Leaders held back only after 1.5 s of silence, though leads move and distort the loads
  from the start. They now hold back from the first moment. A node that had itself been away did not hold back at all; we found that by reading.
- It failed once more after ranges became coarser. A gap in bytes of 40% of the mean overrode the hold, and with ranges of a third of a machine
  such gaps are ordinary. We infer that from the sizes, as the log does not say which exception applied. We narrowed that rule.
- Then the log was made to name the rule, and the test was run 12 times for each absence, three at once on four cores beside four busy loops. One pause failed, by the rule that we had not touched:
  `rule=source-hot bytes=1.42,0.92 load=2.19,0.89`, one second after the node came back. While it was away its ranges could not move. They became free just when the loads
  were most distorted, and twice the mean load overrode the hold. An exception must not rest on the very thing that the hold distrusts. Now a source must also use 60% of its cores.
  The rules on bytes compare with the target too, or count keepers, since a mean or a restarted node's bytes may be off for a moment. That would let a flapping link stop balancing for good, so a hold ends after 150 s.

The model's story of that failure fails on 20 seeds of 20 with the old rule. Afterwards (2ef2b3f) we fixed the number of repeats in advance, at 36 for each absence, on three cores beside three busy loops and other tests.
All 72 passed, and so did 18 more of each at 75184c4, on eight cores beside eight busy loops. The earlier rate was 1 in 24, so chance could still explain that, though barely; the story is the stronger evidence.

## Can the tests fail?

[A script](../experiments/planted-on-processes/plant.py) plants 29 bugs, one at a time, and runs the test on real processes that should notice each. At first four went unnoticed.

| bug | why it was missed | now |
|---|---|---|
| No watchdog on a copy | The test waited for 90% of the bytes, and a few hung copies were less than the rest. | It waits for every copy, also with a source that passes for alive. |
| The log ignores a failed sync | We infer that another file's failed sync took the node out. | A test fails only the log's syncs. |
| No read check, against the old owner's test | Probably the old owner reads of its removal in its sockets' buffers as it wakes. | The test that kills every pair catches it. |
| A disk never counts as full, against the test of shedding | A disk with no room is also far above the mean, and sheds for balance. | The test of refused writes catches it. |

`TestForgetReplacesALostNodeAtOnce` also failed once by itself: its node had no seat to be forgotten in. It now takes the node that keeps the most.

## Healthy too soon

A test of three blackouts, each with two disks emptied, stuck once in a full run. On separate machines it stuck in 32 of 817 runs, always with three disks counted as lost: the two, and one from the round before.
For a second after an election, a leader took seats that had not reported on trust, so that a passing of the lead would not flicker in `status`. After a blackout that called a range healthy
while an emptied seat was still uncleared, and the test believed it. The refusal was right, and no write was lost.

We first suspected lineage, and then a foreign process on the UDP ports. Printing the workers' errors showed the cause at once. Counting only seats that have acknowledged an entry would be exact,
but brings the flicker back. Now a seat that has itself recovered, or has heard another ask to rejoin, trusts no one for three seconds. The unchanged test then passed 1,171 of 1,171 runs.
A seat still reports just before its clearing is synced, so a blackout within that one sync could do the same.
