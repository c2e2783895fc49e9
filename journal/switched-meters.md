# Switched meters

**The problem.** In an outage meters switch feeder, and those are the feeders that analysts ask for. No keeper has such a meter whole, so the client read each by itself:
a scan for each feeder, eight days of points for ten minutes' increase, and 100 to 400 ns to judge each point. A list of meters took scans for each meter in every pass.

**The floor.** A profile of a plain increase is mostly the store: it passes over the margins twice, and checks each page that it opens. Adding up is a small part.
So the cost is the number of passes over four days. A moved meter needs no more than those two, and a few hundred points on the wire.

## Options

| option | |
|---|---|
| Keepers add up each stay's inside, and the client joins the ends | Least for long windows. But a keeper cannot see that another feeder's stay lies inside its own, as when meters come back, and with undeclared ids the joined figure must be exactly that of the lanes. Not built. |
| Send all the margins' blocks in a shared scan | Needs no judgement, but sends four days of each meter for ten minutes. Not built. |
| **Send each stay as far as its flanks, in a shared scan, and let the client add it up** | Chosen. The lanes stay the only judge. If the flanks may not be enough, the meter is read as before. |

## What it takes

- **Shared scans** (`read/sharing.go`). A meter's read is planned as ever, and its scans are then replaced by blocks or parts from one scan of the batch. So censuses, surveys, sightings and lists all use it, and keep their rules for moves.
- **Flanks for registers.** A keeper already leaves a margin undecoded if the rest is plain use and lies between it. A stay is cut by the same rule, and the client checks it across feeders.
- **Loads try their margins first.** Their flanks reach over the horizon, which is a pass over days. Plain moves need none of that, so only the rest have the horizon listed and read.
- **The lanes take a stay's inside at once** (`lanes/stays.go`), with the keeper's own loop for steady loads.
- **A unique id's own course is not read** unless another of its feeders is asked for, and its courses come from the blocks' headers.
- **A long answer by meter begins with pins.** It used to search, outgrow what is held back, take pins and search again. A short listing now tells beforehand.

**What went wrong.** An increase by feeder reads a meter once for each feeder, and later reads go by what the first saw. The first one's flanks were too few for a later feeder's step across the stay, which gained a row of zero.
One seed in 250 of the test against whole reads showed it. The first read now checks its flanks for those too.

## Measured

[`measure.py`](../experiments/switches/measure.py) asks five nodes about 500 meters that report every 10 s for four days, and in turns about 500 that never move. It checks that both give the same rows for two feeders and for a list.
Each cell is the ratio of all nodes' CPU, with undeclared ids and then with unique ones. They are medians of three on a busy machine, so trust them to about a third. The target is 2.

Windows are ten minutes, but for the last. Meters that are *back again* spent two hours on the other feeder, and returned an hour ago. *As they left* is the start of that stay.

| | before, just switched | just switched | a day later | back again | as they left | the whole day |
|---|---|---|---|---|---|---|
| Total of the old feeder | 0.9; 1.1 | 0.9; 1.0 | 0.9; 0.9 | 0.9; 0.9 | 1.9; 1.9 | 0.9; 1.0 |
| Total of both | 7.4; 6.0 | 2.1; 1.8 | 0.8; 0.9 | 2.1; 1.9 | 1.8; 2.3 | 2.0; 1.6 |
| Total of a list | 2.0; 1.5 | 2.0; 1.8 | 2.1; 1.7 | 2.0; 1.6 | 3.8; 2.7 | 3.2; 2.4 |
| Increase of the old feeder | 28; 16 | 2.1; 1.4 | 1.8; 1.1 | 2.2; 1.3 | 2.4; 1.4 | 5.0; 3.8 |
| Increase of both | 19; 6.4 | 1.1; 1.5 | 0.9; 0.8 | 1.1; 1.0 | 1.3; 1.3 | 2.4; 2.1 |
| Increase of a list | 10; 3.4 | 1.4; 1.3 | 0.9; 0.8 | 1.2; 1.3 | 1.5; 1.3 | 3.7; 3.3 |

The last readings were over an hour old by then. In a run some minutes after them, the total of both was 1.0 to 1.5 just after a switch or a return.
A plain list of the 500 went from about 800 ms to 40-150 for a total, and from 900 to 110-210 for an increase. The parts were built together, so what each gains by itself was not measured.

## Why bills timed out

[Fault runs with bills](checks-of-version-6.md#with-shutdown-turns-by-time-and-stays) failed 1 to 5% of their owed calls, nearly all increases of a feeder. We guessed at a wait or a loop, and found neither.
With nine nodes on four cores, the calls fail once the cores are full, and every kind of call has then slowed: a write takes over a second. The profile is flat.
Scans have 17%, the nodes' loops 18%, the transport 14%, the queries' own work 14%, and flushes and merges 18%, since the deletes and backlogs leave 4,500 small files.

So we counted each query's calls. **A feeder's increase made 150, in 30 reads that each waited for the one before.** Its sum took 14 of those. The rest were the search for readings beyond the margins,
which every series that begins or ends sets off, and so every switch. With unique ids that search ran twice whenever a range told of a deletion, which was 9 times in 10.

These are the scans of `TestTheSearchOfSwitchedMetersTakesFewScans`, with unique ids and then undeclared ones. Each row after the second takes out one change, and so shows what that gains by itself.
The first window has all the readings, and the second is two hours around a switch.

| | a feeder | the same, two hours | four meters | all by feeder |
|---|---|---|---|---|
| Before | 158; 48 | 114; 40 | 221; 221 | 276; 263 |
| **All the changes** | 42; 26 | 23; 24 | 102; 102 | 155; 155 |
| Without the look-up of four or more meters in one call, where it took 32 | 88; 33 | 45; 31 | 105; 105 | 155; 155 |
| Without one listing that rules out all stretches beyond a margin | 60; 35 | 23; 30 | 138; 138 | 191; 191 |
| Without one read for both the open series and the suspects | 62; 28 | 27; 25 | 102; 102 | 155; 155 |
| Without what the first pass has shown to be empty | 46; 28 | 25; 26 | 126; 126 | 179; 179 |
| Without stopping at a unique id's full margin | 42; 26 | 28; 24 | 102; 102 | 155; 155 |
| Without asking whose the deletions were | 42; 26 | 32; 24 | 102; 102 | 155; 155 |
| Without remembering the directory's answer | 29; 26 | 23; 24 | 103; 103 | 156; 155 |

Trust the first column's unique figures only to 13. The queries came in any order then, and the first deletion that a client hears of still costs a second search.

Each run has `kill-two`, `pause-leader` and `cut-minority`, with nine nodes on four cores of a machine whose load was 50 to 125. The first three had a few lines added for tracing.

| program | run | owed calls that failed |
|---|---|---|
| Before | Unique, seed 7313, beside process tests | **34** of 3,512 |
| Before | The same, under `perf` | **38** of 3,264 |
| After | The same, beside a test suite | **37** of 3,047. A feeder's increase made 97 calls, and one by meter 50. |
| 8ed54b1d | Undeclared, seed 7312 | None of 3,504, but **three `wrong-bill`** (below) |
| 8ed54b1d | Unique, seed 7313, with `--reads 200`, which is half | None of 2,687 |

A traced run of the earlier program with `kill-two` alone, which gave the counts of calls, failed none.

**So the whole load with unique ids still does not fit four cores.** Increases by meter make 60% of its calls, since each of their passes asks the directory and every feeder for each meter.
And nine in ten totals of all meters meet a refiling, and are made again from pins. To begin with those when the last one needed them would halve that, but was not tried.

## Two wrong answers of those runs

**A step was left out, and its row marked,** as two nodes were killed. A later feeder's read counts the readings that the first one saw, and takes any shortfall for a delete.
Keepers hide [invalid values](../docs/guide/declarations.md) in a shared scan, and not in a meter's own, to which a range that refuses turns its batch. So the counts differed by one, and the step that began before that value counted as given.
Both reads now hide them. We had first suspected pins and late debts. `TestAStepOverAnInvalidReadingOutlastsACrashBeforeAnyScan` gave 4 for 6 before.

**A withdrawn exchange still counted, with no mark.** With undeclared ids a meter had the same readings on two feeders, and its exchange was declared for one and withdrawn for the other. Each feeder's figure was right, but the meter's took the first's.
A merged step is now marked if its copies' exchanges differ. To carry the change over to the twin when it is declared would miss readings that are copied afterwards.

## Totals and increases in a burst

In one run of `--mix switch` at 6d9e1bc8, six nodes filled 16 cores, of which the calm took 8.3. Then 845 of 912 increases and 865 of 1,736 totals failed, and at most 1% of the raw queries.
We looked into it with 30,000 meters on six cores that were far too busy, so only counts and shares of CPU hold. At `--rate 200` nearly everything failed. At `--rate 15`:

- **They are 2.4% of the queries, and took about half of the servers' CPU.** The keepers' scans for 72 totals and 35 increases took 22 s, and the client 4 s. Seven tenths of the keepers' part is opening and merging runs of tiles, files and heads, on each pass over four days.
- **An increase made 97 calls, in six reads.** A total made 23, and spent three quarters of its time in the two reads that look for far series, since each switched meter's series begins in the window.
- **A full node serves them last.** A reply ends after 200 ms on the clock, and the rest of that scan is bulk, with one share of the cores to a short scan's eight. So is a read's seventeenth call. This is by reading, and is what spares the raw queries.
- **Each read stands in the client's line anew,** with no age. So an increase can be refused after its search, which is then wasted.

We first took `cannot read ...: busy` for a later read that gives up at the first refusal. It does not: a refused call is repeated for as long as the patience lasts.

Nothing was changed, as no quiet machine was at hand to judge it on. To let a total in once, with one age for all its reads, should finish more of them. But 46 increases and 87 totals a second would still need more cores than were left. [They were made cheaper later.](cheaper-switches.md)

## What stands in the way

- **Long windows miss the target.** With 150 meters at 8ed54b1d, a whole day's increase took 2.4 to 4.3 times, and its total of a list 1.9 to 2.8. The lanes have about a quarter of that, and the rest of the profile is flat. The client is sent every point of the window, unpacks it to judge the flanks and again to add it, and copies it into the lanes. Keepers adding up the inside, the first option, is what would mend that.
- **With undeclared ids** a feeder's increase still unpacks the margins for each meter's course, which is a third pass.
- **A total of a past window** took up to 3.3 times in that run. It looks over the horizon for each series that ends in it, and a switch ends one for each meter.
- Registers that fall or leap near the window, and those that are read far, still have scans of their own. So has everything before version 6, and the points and last readings of a list.
