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

### How long to wait

One stopped range fails every scattered batch, and a range stops if a third seat fails before the first is replaced. Churn runs showed three ways in which that time was longer than it had to be.

**Each process counted a silence from its own start.** With `--repair-after 20s`, a round of restarts kept a dead machine's seats for 36 s.

| option | verdict |
|---|---|
| Store the count on each disk | It misses the time that the node was down, does nothing for a new seat's machine, and comes back with a restored disk. |
| A log entry for each absence | A dead machine would cost entries in all its ranges at each blip, and the time in it needs clocks that agree. |
| Seats report it to the leader | Reports are 2 s apart and go one way. Four restarts fit between two. |
| **Partners tell each other, beside the description of their machine** | Chosen. A new process hears in its first round trip. It costs nothing while all are up. |

A process takes such word only of a node that it has never heard, and takes the lower median, so one broken link dates nothing. It takes each teller's first word only, or two that echoed each other would lose the delay at every turn.
The word also says when the zone was last dark. Without that, a restart just after a zone's return would have its last machines replaced at once.
Our first version let a process judge zones from its first tick, when it has met nobody. Every restart then made all zones dark. Only a planted bug that went uncaught showed that.

**A witness was waited for as long as a keeper,** though it has nothing to copy. It now goes after 90 s. Two seats in five are witnesses, so by arithmetic a dead seat's mean wait falls from 600 s to 396.

**Two deaths passed for a zone's outage,** if it had two machines, and were waited for for two hours. They must now have come within a tenth of `--repair-after`.
At first we required two such deaths for a range to keep a silent zone's seat too. But a leader may have only one partner in a zone. So it keeps the seat unless it has seen that zone's machines go apart, which a restart forgets.

With these changes, the restarts above had the dead machine replaced after 23 s. Ten nodes in five zones, with `--repair-after 30s`, then met 32 faults in three minutes, ten of them deaths. No range was found down, none of 82,574 calls failed, and all 13.6 million points were read back. Each is one run.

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

## Copying years

**Decision:** a copy goes a window of time after another, newest first, and the source names the windows. The receiver writes the blocks as they come, in the source's shape, and leaves the change of order to its merges.

The figures above were of two days' data. With five real years on disk, a cluster repaired at 7 MB/s from tiles and 2.4 from the last copy by time.
A copy went by key through all of history, so each reply of 1 MiB opened and checked a band in every 16-day window, and did so again after each pause. Checksums were 79% of the source's CPU.

### Before and after

`BenchmarkRepair` in `internal/app/server` runs the real copying code at both ends, with no Raft and no other load. Both processes shared four cores of an idle 32-core AMD EPYC, with warm files.
One year is 500 meters and five years are 100, so both have 1.57 billion points, in about 1.4 GB. Three runs of each program, in turn. The new one finished every copy, and each matched its source point for point.
The old one was stopped after 12 s, which only the source by series could beat.

| copy | years | e91e0900, MB/s | now | CPU of source and receiver, ns a byte: e91e0900 | now |
|---|---|---|---|---|---|
| By series into by time | 1 | 156, 184, 170 | 248, 268, 245 | 1.5 and 5.3 | 0.8 and 3.9 |
| | 5 | 105, 126, 124 | 239, 230, 206 | 1.5 and 7.3 | 0.7 and 4.1 |
| Tiles into by series | 1 | 45, 42, 35 | 556, 470, 450 | 19 and 5.6 | 0.9 and 1.6 |
| | 5 | 9.3, 10.8, 10.1 | 470, 486, 446 | 95 and 10 | 0.8 and 1.5 |
| By time into tiles | 1 | 6.2, 6.8, 5.8 | 337, 315, 252 | 120 and 45 | 1.6 and 2.5 |
| | 5 | 3.0, 3.5, 3.3 | 286, 255, 288 | 271 and 39 | 1.5 and 2.7 |

CPU is the median. Worse runs, all of five years:

| case | MB/s |
|---|---|
| The source's files evicted first, on a fast virtual disk: by series; in tiles; by time | 210 to 234; 291 to 328; 145 to 196 |
| Four copies at once, on cores of their own but one disk, each just after 4 GB of other writes | 114 to 163 |
| By time, on four cores beside six busy loops | 108, 109 |

A range of 10 meters and 30 MB made only 34 to 54 MB/s, on a machine that had far more work than cores. No cluster was timed, nor any disk that charges for each read.

### The roofline

These are estimates from the profiles, in ns a byte. The source checks a byte once (0.1) and hands it to a socket (0.5). The receiver takes it from the socket and gives it to the page cache (1.0 in all), checks its block and sums its page (0.3).
So one core at each end could copy about 750 MB/s, and a copy from tiles is within a factor of two of that. One by time has blocks a sixth as long, and its bands are checked about twice.
One by series works out each block's stored hours again, which is a quarter of the receiver's time. To decode and encode costs 30, or 33 MB/s a core.
The advised disk gives 125 MB/s, so we stopped here, and did not overlap syncs or replies with the receiver's work.

### What each change gains

Each row takes one change out of the finished code. Five years by time into tiles, three runs of 3 s in turn.

| without | MB/s | what it costs |
|---|---|---|
| Nothing | 207, 278, 348 | |
| Windows | 4.9, 4.7, 4.8 | The source takes 197 ns a byte. |
| The source's shape | 31, 29, 30 | The receiver takes 33, as it joins hourly blocks into long ones. From tiles it still makes 245 to 288 MB/s. |
| A pool for the rows of tiled files | 209, 205, 198 | The receiver takes 5.0 in place of 2.8. |
| Replies of 4 MiB, in place of 1 | 229, 234, 188 | The source takes 2.0 in place of 1.6. The rates lie within the first row's. |

Writing straight to files, with no head between, was not measured by itself. The rows by series above have little else: 5.3 to 3.9 ns a byte.

### The options

- **Who names the windows.** A trial of 15 lines had the receiver count 116 windows back from its clock, and gave 113 MB/s from tiles and 27 by time. It cannot know where points lie, and would cut a file by series into 64 reads.
  The source knows its files. A window is its newest ones, down to the edge of a tier, until they have 4 MiB or number 256. So a small range is still one window, and 530 years of sparse points are at most four.
  Receivers have always let a source answer for a part of a hole, so this needed no new version.
- **More cores, or no encoding.** The receiver could encode into its own order on four cores, and write each byte once. Machines may have two, and what guards the data is the time until the copy is whole.
  So it keeps the source's slices, which the existing merges recognize as the wrong order, also after a restart. They then take 39 to 45 ns a byte, or nothing if the orders are the same. The parallel encoder was not built.
  The shape is a new field, so until version 6 the receiver joins small blocks as before.
- **Reading each band from a private copy,** so that a pause needs no second check. It lost: 150 and 188 MB/s against 165 and 194, and beside six busy loops 81 to 95 against 94 to 109. Copying and collecting cost more than the checksums.

### Traps

- Holes were cut by key first, so each piece of a window would have left one more hole in all earlier time. They are now cut by time first, and joined in time. A copy has one hole before its window and one inside it.
- Each piece used to vote on the store's present. Newest first, the old pieces would have outvoted the first, so a piece now only moves it forward.
- A block may stick out of its window, into times whose correction has already been copied. The receiver has always dropped those points. A planted bug now shows that this matters.
- A salvage chooses its source for one part, so it asks again after each window. Its scraps leave their hole open, and so still go in one window, at the old speed.
- We expected merges during a copy to become needless. A window by series is still up to 64 of a tiled keeper's, so they stay, but only for slivers.

On five processes with 17 million points, a keeper of e91e0900 copied from new ones (in 17 windows), a new one from old ones, and the old program read a new keeper's copy.
At version 6 a copy from the last keeper resumed after a kill of the receiver. Every time, the copy alone then gave the same export. That was one run, by hand.

### The chance of loss

By the formula in [the manual](../docs/operating/sizing.md#sizing-a-fleet), for 22,000 ranges of 27 GB, and 60 disks lost a day. T₁ is ten minutes and the slowest of [the model's](age.md#what-large-ranges-cost) three times, scaled by the rate.

| copying | T₁, minutes | T₂ | some range loses its history once in |
|---|---|---|---|
| e91e0900: 3.3, 10 or 67 MB/s by the source's order, with T₂ their mean, and half of the first copies from tiles | 43 | 63 | 2 years |
| The default of 64 MiB/s | 39 | 7 | 20 years |
| 175 MiB/s, the slowest of the nine pairs | 21 | 2.5 | 100 years |

The default stays, as it is half of the advised disk, and also paces the check after a start. It is now what bounds the risk. A last copy also shares it evenly with up to three other copies on its node.
The manual used to count 70,000 ranges, from before ranges grew with their data.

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
