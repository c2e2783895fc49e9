# Stored figures

**Decision:** a plain file keeps, beside each long block's hours, what no reading outside the block can change: its areas by hour, its breaks, and for a register the readings beside each hour's edge.
[The format](../docs/internals/formats/segment.md#figures) has the bytes.

A feeder's year by day read all 3 GB as a total, since a hold depends on the gaps around its reading, and stored hours have no times. The first `latest` after a start walked through every file.

## Why the marks stay the same

A reading holds until the next if five of its nine near gaps are long enough. The block alone shows that for all its readings but the last, so a block is left out if it joins one with figures on each side.
Its neighbours are decoded as if the series began or ended there. An outage in the middle of a block is judged when the file is written, and replayed through the same code as a decoded one.

| option | outcome |
|---|---|
| Figures only for blocks with no outage | Simpler, and free of the rules' version. One block in 30 has an outage in generated data, and each would cost three decodes. Not built. |
| Figures in a table of their own | A total would not read the hours, which are over half of a leaf. It needs its own index and cursor. Not built. |
| For a register, judge only the 32,768 readings on each side of a fall | **Wrong.** One seed in 100 differed from the twin without figures: an excursion marks a like leap at the start of the readings, a week away. The ends of such a stretch could also gain marks. |
| **For a register, all or nothing** | Exact. A register that falls, jumps or is declared with a top, a rate or an interval is decoded whole, as before. |

`TestStoredFiguresChangeNoTotalOrIncrease` compares every field with a store of version 5, under outages, bursts, false readings, corrections and deletes.
`TestStoredFiguresFollowTheReadingsThroughFaults` holds a simulated cluster's to sums of the readings, amid corrections, splits and faults. Its meters never miss a reading.

## Measured

[The manual](figures-before-version-6.md#long-queries) has the runs. The targets are for 1,000 meters. Single runs of that size, on busy cores, read 347 MB in 3.5 to 5.3 s of CPU for a total (from 2,967 MB and 14 s), and 22 MB for `latest` (from 327).
So both read too much. Ten times the idle runs' CPU would just meet the target. Increases gain under half, since the registers that also run backwards are decoded whole.
At 926f286b the benchmark itself adds up `latest` and increases wrongly, so use its present source on both sides.

| | target | why it is missed |
|---|---|---|
| A total | 200 MB, 3 s | The leaves alone are 202 MB, of which the figures are a third and the hours most of the rest. Then 0.7% of the blocks have no figures, and each costs its own page and both neighbours'. The floor, with figures in a table of their own and for every block, is 66 MB. |
| The first `latest` | 10 MB | It reads 22 kB for each meter. We did not find out how much of that is tables, and how much read-ahead. |

## What they cost

They take 86 bytes a block for loads (2.4%), and 114 for registers (7%). Making them decodes the block, which is as much work as all the rest of a copy of history.
`BenchmarkRepair` copied a year of 60 meters from series into series, on four cores of a busy machine. Each row is three runs, in turns with the first two.

| figures | MB/s | receiver, ns a byte |
|---|---|---|
| None | 200 to 313 (nine runs) | 3.5 to 5.0 |
| Made as each block is added | 124 to 155 (nine runs) | 6.8 to 8.9 |
| By one goroutine, in lots of 64 KiB | 124 to 141 | 9.6 to 10.8 |
| In lots of 512 KiB | 162 to 172 | 8.9 to 9.4 |
| **Two lots of 256 KiB at a time** | 207 to 225, beside 255 to 313 with none | 7.7 to 8.1 |

A source by series could send its figures, and save that CPU. The other two orders have none, so it would be a second way. Not built.

## Wrong guesses

- We expected increases to gain at once. They went from 50 s to 173 from a cold disk: pages of net meters, which figures do not serve, came one read at a time. Such reads now look further ahead while they follow each other.
- A register's work is done at its end, which was counted just after the next had begun. So frames cut 709 series in 1,000, and sent them as blocks. A frame now ends before the next register.
