# Waves on real networks

## The problem

[Gathering](gathered-writes.md) had been measured only over loopback. On 16 eight-core servers with round trips of 2 to 10 ms, 4 million scattered points a second collapsed at once at 64309f2.
Some 45% were saved, on 30 of 128 cores, and every refusal came from a gatherer.

A gatherer stopped giving tickets at 64 MiB, which is 400,000 points. Spans were cut at random levels, so the largest had about a third of the load, and that much lasted it 0.3 s.
Each refused sender then abandoned the tickets that it had from the others, whose waves waited 0.1 s for it. So a refusal made more.
We read this from the code and the counters. The simulator, at a tenth of the points, showed the waits and not the collapse.

## What changed, and what each gained

The simulated figures come from [`fleet.patch`](../experiments/gathering), with round trips of 2 to 8 ms and a tail of 60, in one run each. Those of 16 machines have 160 ranges and 800 batches a second.

| change | gain |
|---|---|
| A ticket is only a date, and an offer joins whichever wave is open. That names what its oldest ticket knew. With it, the beat on 16 machines went from 100 ms to 50. | p50 from 108 to 70 ms, and p99 from 177 to 129, for twice the entries. No wave waits for a sender. |
| A gatherer has a sixteenth of the node's memory. | Four times the room on those servers. With the row above, the next run on them saved everything once its ranges had spread. |
| Spans are cut no smaller than 1.25 times the root of all ranges, wherever that is possible. | With 6,000 ranges the largest has 190 to 290, in ten random trees. Cuts at the heaviest ranges would give about 650, by calculation. |
| Each answer brings a spare ticket for the next write. | Calls from 794 to 470 a second on each of 16 machines, and p50 from 70 to 57 ms. On 80 machines, with a slower beat too, the busiest took 114 where it had taken 193. |
| A wave is full at 8,192 points a range, and not at 512. | A fifth of the servers' CPU, in the table below. Waves had been leaving every 15 ms, out of step. |
| The beat doubles while ranges are slow to answer. | Not measured alone. |
| A member's points are found by the sort's own order. | The search was 44% of the waves' CPU in the collapse, and is gone. |
| In a large cluster, first calls get 1.5 s, and a new gatherer 5 s. | 80 cold machines whose dials took 0.8 s made 0.1 and then 5.5 direct calls a second each. Before, with dials of 0.4 s, they made 38 and then 7.5. Writes failed for the first seconds of both runs. |

With two of the 80 machines' gatherers killed, no write failed, and the p99 was 1.8 s.

## Results

`meterlab ops writes --via line --batch 5000 --nodes 16 --meters 4000000 --split-bytes 3MiB --rate 800` on a 32-core machine, over loopback, with data in memory and about 110 ranges.
The builds took turns three times, with two rounds of 3 s in each turn.

| | server cores, scattered | by district | p50, ms | p99, ms |
|---|---|---|---|---|
| 64309f2 | 15.9 to 17.6 | 9.8 to 18.1 | 100 to 143 | 173 to 330 |
| 105b3117, but full at 512 points | 16.4 to 18.1 | 9.1 to 11.0 | 56 to 88 | 115 to 188 |
| 105b3117 | 13.5 to 15.6 | 8.7 to 12.7 | 84 to 140 | 147 to 293 |

The last row leaves out one round in which the host took the cores away, the driver fell 275 ms behind, and 13 writes failed. The 293 is of the same turn.
In the three rounds in which districts had settled, scattered points cost 1.52 to 1.62 times theirs.

On separate machines, with TLS, in one run each:

| | commit | outcome |
|---|---|---|
| 16 eight-core servers, 40 million meters | 38e630a | For 35 s a third was saved, while a few ranges of 400 to 670 MB were split and moved. Then all was, on 20 to 23 cores, with a p50 of 77 to 99 ms and a p99 of **580**. With two servers killed, one batch failed. |
| 70 one-core servers, 854 ranges, a tenth of the load | ff5a83a | All were saved in the end, with a p99 of **1.6 s**, on **2.2** times the CPU of districts. Beside queries the p99 was 3.3 s, and in a burst a third were given up. |

Later runs did better. At 96ca10a the 16 servers saved all on 14 cores, with a p99 of 179 to 386 ms. At 9621947, which also has fewer packets between peers, the one-core servers had a p99 of 680 ms.

In the first run the 70 servers fell just under the slowest beat, and now get it. A wave took them about 200 ms, and a batch waits for the slowest of all ranges, on machines that lost 13% of their time to their hosts.

## What is left

**Gathering itself is now under a tenth of the CPU.** On the 16 servers it was 4.2% in waves, 3.3% in offering and 1.5% in taking offers. Heads took 25%, the loop 18% and the log 13%.
We had meant to merge encoded offers without decoding them. Decoding and sorting are 1.6%, and a merge of 40 runs makes five comparisons a point where the radix sort makes none. It was not built.

**Thousands of seats on a starved node still fail.** With 2,479 on each of five nodes that shared four cores, districts of 50,000 points a second took 3.5 cores, and no scattered batch was saved.
Writing is not the cause: over a third of the CPU went in timers that visit every seat, a sixth in collecting garbage, and 3 to 4% in waves and their senders. Nothing was left for an entry in each range.
That needs timers whose cost follows the seats that have work, and was not built. A planned machine has about 120 seats.

**Every gatherer hears from every batch.** At 800 a second that is about a third of a core where a packet costs 100 µs, by calculation. Two gatherers for each span would halve it, and double the entries on all machines.

**Spans can be no finer than the tree's top,** which has 256 ranges. With 70,000 the largest has some 2,000, three times the mean. With 150 there are only about seven places to cut.
