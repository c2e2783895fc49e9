# Balancer

Every leader plans for its own ranges, from reports that are one to three seconds old. Figures marked *model* come from the seeded model in
internal/balance (24 machines, seed 0, no Raft), with one rule changed at a time. The others come from `meterlab balance`, on a shared and overloaded 32-core machine.

## The first version

Commit e9ee683 had a rule each for zones, leads, bytes and seats, took the lightest machine it knew, and made one move a second. It moved nothing for load, and counted
heads at their size in memory, which is several times their size on disk. On 12 nodes it was still moving seats 20 s after the history had loaded, with the busiest node at 1.57 times the median.

A fifth rule for load would have fought the one for bytes. So all measures now feed one cost, which each move must lower. A cycle of moves cannot lower it.

## Herding

The cost alone is not enough, because many leaders see the same gap and each closes all of it. So a seat looks at one random target every 4 s, and goes with a chance equal to the relative gap.
The expected flow is then about the gap, whatever the number of leaders.

| *model* | copies in a new cluster's first minute | most bytes over the mean, 4 minutes later | moves in 2 minutes of steady load |
|---|---|---|---|
| look every second, take every gain | 2,190 | 1.63 | 3,834 |
| chance, no friction | 287 | 1.06 | 71 |
| chance and friction | 232 | 1.07 | 2 |
| **the same, with more friction at rest** | 256 | 1.07 | 1 |

The first row never settles, although each of its moves is a gain by the figures that the leader has.

Friction at rest was added for a machine pinned by one hot series, which kept trading its other ranges (10 moves in 2 minutes). It was not enough: the test failed again
after an unrelated change. The trace showed hot machines giving up ranges for tiny gains in load and taking others back for bytes. Friction that grows with the level brought that to 0 to 5 over eight seeds,
and it came back once more. What ended it (0 to 2 over six seeds) was a plain rule: a hot machine is not topped up with bytes. The table shows no gain from friction at rest by itself.

The end of a move is decided afresh: with four whole keepers, the leader drops whichever costs most to keep. So no plan has to survive an election.

## Load

Counted work (entries, points, scans) follows a move at once but is mispriced: here it was a tenth of the CPU used, and half to a third of what extra load added. Measured CPU is true, but includes copying, so
moves could cause moves. A node reports counted work plus a slow average of the difference. We expected this to matter, and the model does not show it: plain CPU with a half-life of 2 s
did as well (49 copies against 36 for a hot district, and equally still at rest). It is kept for compactions and copies, which the model makes cheap. It has not been compared on processes.

## Splits

- **A moving tail** (*model*, five minutes): splitting whenever a range was hot made 107 ranges, and waiting while the middle of the load only moves right made 9. Neither spreads it.
- **One fast series** cannot be shared by cutting it, so a cut for load moves to the series' ends. It still splits by size, so its history spreads.
- **Batches and queries that span the cut.** A backlog on 4,000 meters raised counted work from 1.1 to 2.1 cores at a constant rate, as its feeders were cut up and each batch became more entries.
  A burst on one feeder caused 9 splits, and CPU a query rose from 3.0 to 3.7 ms, which left the busiest node no better off. Fixed costs that span the cut no longer count towards a split; a second burst then caused 3.
  That run reached only a third of the rate, so the two are not a fair pair. The backlog's growth remains (1.2 to 1.9), because those splits are by size: with little data, a feeder is larger than a range.
- **An import in key order** leaves small ranges behind at each doubling of the data. With a fixed cut of 14 a machine it ran into the limit of 200 seats then in force, which also stopped splits for load (*model*: 341 ranges on 8 machines).
  A cut that coarsens made 257, at 1.19 times the mean bytes against 1.09.
- **Cuts inside a meter.** With little data, a meter's 90 days is larger than a range's share, and was cut in two to four, each with its own read check. Now only a meter of over 4 MiB is cut for balance.
  Never cutting one below `--split-bytes` would leave up to 2 GiB of a fast series on three machines.
- **The floor** was 1 MiB. A new cluster of 24 nodes then had 54 ranges after 50 s, and stayed at 1.2 to 1.3 times the mean bytes. At 512 KiB it has 115, and 1.13.

## A copy made only to be dropped

An idle simulated cluster never fell asleep: every ten seconds or so a range gained a keeper and dropped the same one. The leader's promises for a move show the old keeper as
already relieved, and they were still counted when it chose which of the four to drop. So any move whose gap was under twice the range's size was undone, and then looked
worth making again. It takes ranges that are a large part of a machine, which the model's stories lacked. With such ranges 2 of 40 *model* runs kept copying, and none once a
move's own promises were set aside for that choice.

## The backlog, which now misses

It met the target (1.31 to 1.42 at 60 s) until the nodes' idle costs fell and feeders stopped being cut for size. Now it is 1.48 and 1.98, and a third run was at 2.17 after 30 s.
In that run eight nodes used 0.19 to 0.27 cores against about 0.14 for the rest, while counted work explained only a fifth to two fifths of the difference. Several of the eight led next to nothing.
We inferred that the rest was the sync that each seat pays for each of 100 entries a second. A collector's batch spans its feeder, so a cut would put that cost on five more
machines and take it from none. That lowers the ratio by raising the median, and we did not do it. Fewer, larger entries would be the real cure.

Two later runs (aeb37e9) ended at 1.56 and 1.39, and a profile of the first corrects that guess in part. The busiest node used 0.28 cores and the median 0.16.
Of the difference, applying points was about a third (15% of its samples against 2%), the rest of the loop a little under a tenth, syncs a fifth (19% against 18%), and scans an eighth.
Applying is work that a cut would share, so the balancer probably underprices a backlog's points, which arrive ten to a series and out of order. That is the next thing to try.

## Not done

Nothing merges ranges. A range with a silent seat is not relieved of load until it is repaired. A burst of reads on one feeder has [its own entry](hot-feeder.md).
