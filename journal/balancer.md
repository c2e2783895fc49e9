# Balancer

Every leader plans for its own ranges, from reports that are one to three seconds old. Figures marked *model* come from the seeded model in
internal/node/balance (24 machines, seed 0, no Raft), with one rule changed at a time. The others come from `meterlab balance`, on a shared and overloaded 32-core machine.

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

The difference was first kept as one signed number. An import is counted at several times its cost, and the debt outlived it: some ten seconds later the busiest of 24 nodes used 0.42 cores and reported
a load of zero. Work that took less than its price is now scaled down, and only uncounted CPU is added.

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

## A machine stuck with three large feeders

The test of a join failed once with the fullest of seven nodes at 1.36 times the mean, and again in one of 16 repeats on busy cores. The node kept three feeders of nearly 2 MB, where the mean
was 4.3. Moving any would only have made another node as full, and feeders under 4 MiB were never cut. Cutting all feeders sooner would add a piece to every batch and scan in a small cluster.
So such a feeder is cut only when one of its keepers has stayed full for 20 s. In the *model*, 9 of 400 runs with six lumpy feeders ended over 1.3 before, and none after.

## A copy made only to be dropped

An idle simulated cluster never fell asleep: every ten seconds or so a range gained a keeper and dropped the same one. The leader's promises for a move show the old keeper as
already relieved, and they were still counted when it chose which of the four to drop. So any move whose gap was under twice the range's size was undone, and then looked
worth making again. It takes ranges that are a large part of a machine, which the model's stories lacked. With such ranges 2 of 40 *model* runs kept copying, and none once a
move's own promises were set aside for that choice.

## The backlog

It met the target (1.31 to 1.42 at 60 s) until the nodes' idle costs fell and feeders stopped being cut for size. Then it was 1.48 and 1.98, and a third run was at 2.17 after 30 s.
In that run eight nodes used 0.19 to 0.27 cores against about 0.14 for the rest, while counted work explained only a fifth to two fifths of the difference. Several of the eight led next to nothing.
We inferred that the rest was the sync that each seat pays for each of 100 entries a second. A collector's batch spans its feeder, so a cut would put that cost on five more
machines and take it from none. That lowers the ratio by raising the median, and we did not do it. Fewer, larger entries would be the real cure.

Two later runs (aeb37e9) ended at 1.56 and 1.39, and a profile of the first corrects that guess in part. The busiest node used 0.28 cores and the median 0.16.
Of the difference, applying points was about a third (15% of its samples against 2%), the rest of the loop a little under a tenth, syncs a fifth (19% against 18%), and scans an eighth.
Applying is work that a cut would share, and a backlog's points arrive ten to a series and out of order.

Figures for each node then showed the busiest 0.22 cores above the median, with only 0.075 more of counted work. So the part of the range's work that a cut would share fell short of what makes
a range hot, and it was left whole. Meanwhile that node stayed near the mean in bytes and seats. Each of those facts suggested a design.

| busiest CPU over the median, 50 to 60 s; shared and overloaded machine | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| before, on eight cores | 2.40 | 1.93 | 1.55 |
| only the mended load filter; this and all below on five cores | 1.73 | | |
| strip the hot machine: load weighs 3 for 1.5, and is softened from level 3 for 1.5 | 1.32 | 1.76 | |
| price a kept point at 480 ns for 120 | 1.36 | 1.27 | |
| both | 1.56 | | |
| **the price, the filter, and a lower floor on the correction of prices; fresh runs** | **1.55** | **1.50** | **1.30** |

One run's windows differ by 0.2 or more, so the trials alone do not rank the designs. We took the price since it mends the cause: there were six or seven splits in the first 10 s, against three.
Stripping also made the model copy during a short absence, in one seed of four. The higher price overcounts imports, and in the two trials the cluster evened out more slowly after its history
(1.55 and 2.10 after 40 s, against 1.11 and 1.41). The correction may therefore now cut prices to an eighth, where it stopped at a half; the last runs were at 1.24 to 1.27 after 50 s.
The target is met only about half of the time at any given moment. What is left is the cost of an entry on five machines, which no placement shares.

## The first spreading

| 5 zones | *model*, until bytes are within 1.35 of the mean: 100 machines | 800 | 100 processes: most bytes over the mean at about 75 s | their copies |
|---|---|---|---|---|
| a look every 4 s | 36 to 40 s | 80 to 93 s | 1.33, 2.25, 2.44 | 846 to 938 |
| **up to four times as often, above twice the mean** | 26 to 30 s | 66 to 70 s | not run | |
| and moving before splitting (52afcc0) | 25 to 29 s | 72 to 89 s | 1.81, 1.83, 1.62 | 1,117 to 1,250 |

The processes had one thread each on a quiet 32-core machine, and 16 loaders sent 570 MB in 45 to 53 s. Our guess was that ranges which are always due to split never get to move.
Moving first only copied ranges before they were small, and in five runs of six some machine still had over 14 times the mean when the load ended. On 30 processes whose founders had CPU to spare,
the quicker looks alone gave 1.60 after 33 s where the old pace gave 2.02 after 32 s (one run each), so they stay.

With five founders squeezed onto one core, we sampled why their ranges stood still. In 51 of 68 samples a range was waiting for the floor to pass its last split, and in 3 it was free to move.
Loops were held up for as long as 1.8 s, partners took each other for silent, and leaders changed. No pace of looking helps with that. Two things are untried: a bound on the writes that a loop takes at once,
and passing leads by their count, since founders that all report a full core show no gain in passing any.

## Not done

Nothing merges ranges. A range with a silent seat is not relieved of load until it is repaired. A burst of reads on one feeder has [its own entry](hot-feeder.md).
