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

## What stands in the way

- **Long windows miss the target.** The client is sent every point of the window, unpacks it to judge the flanks and again to add it, and copies it into the lanes. Keepers adding up the inside, the first option, is what would mend that.
- **With undeclared ids** a feeder's increase still unpacks the margins for each meter's course, which is a third pass.
- **A total of a past window** looks over the horizon for each series that ends in it, and a switch ends one for each meter.
- Registers that fall or leap near the window, and those that are read far, still have scans of their own. So has everything before version 6, and the points and last readings of a list.
