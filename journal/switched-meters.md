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

[`measure.py`](../experiments/switches/measure.py) compares each case with meters that never move.
