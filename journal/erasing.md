# Deletes and retention across a cluster

[The store](deletion-in-the-store.md) can hide and purge points at a log index. This is how that index comes about.

## A delete must not cross a write, either way

A late copy of a delete would take later writes. A late copy of a write would bring points back. The retry table stops a write that *was* saved
from being saved again. It does not stop one that was abandoned unsaved, sent again by the collector through another gateway, deleted, and only then delivered.

**The choice** is one number a range, the index of its last delete. Every write already carries `Since`, a committed index that its sender knew. A write or delete
with an earlier one is turned back, and a sender that is still there sends it again. So a delete needs no row in the retry table, and repeating a failed one shuts out its copies.

| option | why not |
|---|---|
| A delete as a kind of write, with a writer and a sequence | It leaves the abandoned write, and a repeat from another process fences nothing. |
| Turning back only the writes that meet the deleted keys | The range would have to remember the keys, and so the customer. |

The price is one more round trip for each client and range after a delete, and for a new client's first write to such a range. A stream of deletes could
turn back every write, so a range takes one in 250 ms.

**A mistake found on reading:** at first each retry took the newest `Since`. A retry could then learn, from another write, the index of its own first attempt,
whose answer was only late. That answer ended the call while a copy that would pass the fence was in flight. Now a new `Since` hangs up the older attempts.

## A store that has missed a delete

The plan was to keep recent deletes in the snapshot, so that such a store could catch up. But the floor passes an entry only when three keepers have flushed it.
A keeper that merely reboots holds the floor, and finds the entry in the log. Only an old disk or a replaced keeper can miss one, and three sound copies exist by then.
So the snapshot keeps no keys, and such a store is dropped and copied again. The loser is a salvage after three lost keepers, which might have used it.

## The log's files

The log frees a file only when that pays, so on a quiet node a trimmed entry stays for ever. Worse, a node that has given up a seat never hears of the delete.

| option | cost |
|---|---|
| A setting that tells every node of each delete, and a checkpoint in every range | 60,000 flushes for one customer |
| Expunge everything that is dropped, on a timer | A copy of the live log in each period, on clusters that never delete |
| **Expunge after a delete, a move, a split or a start** | At most one such copy in five minutes, or ten seconds after a delete, and none where the log turns over by itself |

It was ten minutes at first, against eleven allowed. The simulator's clocks that run at 0.8 broke that.

`purge` cannot ask each node whether it is clean, since one that is behind does not know what it has missed. So nodes say how far each log and store is clean, and the client compares that with the latest delete that anyone knows.

## The directory keeps its entries

Removing `(meter, feeder)` races with a write that has just registered it, and a loser is an acknowledged point that no query by meter finds. Points first leaves that race. Entry first
hides the points from the repeat of a failed delete. A safe way seems to exist: replace the entry by a guard, delete the points, and remove the guard, which a new registration outlives.
It would have to cover the ranges' records of whereabouts as well, and was not built. The entries hold no reading, and no query shows them.

## Retention

The period is replicated in each range, with the setting's version, and only a log entry moves the horizon. Had leaders acted on their cached setting alone, a step could have landed after `retention off` had returned.
Nodes read the setting every 30 s, for ranges that the command missed. They use it at once and do not keep it, or a range that came back could adopt a mistake that had since been undone.

A leader takes the third-latest of the clocks that its seats report, and does not extrapolate them. With the latest, a planted bug, the story of two fast clocks loses points at once.

An old write is not refused whole. The gateway would have had to send the rest again as a new write, which could undo a correction. The range saves the piece, keepers leave out what is before the horizon, and the answer carries that horizon, from which the client names the points.

**Steps starved moves.** They first used the range's one change at a time. In the simulator, whose days are short, a leaving node then never got rid of a seat (1 of 150 seeds). They now overlap other changes.

## Can the checks fail?

Seven planted bugs are caught in the simulator (`TestPlantedBugs`), and four on real processes (`experiments/planted-on-processes/shortcuts.sh`). One of those, a delete that reaches
only a meter's first feeder, got through at first: the load seldom deleted a meter that had moved. It now aims at them.

## What was run

The simulator with `--erase`: 1 of the first 150 seeds failed, as above, and none of 700 from 1000 and 800 from 5000 after that.
These fault runs had `--erase` and seven nodes, on three cores of a machine with a load average of 40 to 180.

| seed | minutes | faults | writes; queries | deletes and retentions | verdict |
|---|---|---|---|---|---|
| 1 | 3 | 6 kinds | 12,917; 35,900 | 330 | passed |
| 2 | 7 | 12 kinds, at eb32787 | 50,783; 115,858 | 748 | **8 `no-service`**. Seven were first writes that waited for a stopped range of the meter's other feeder, which only `--skip-directory` now needs. One was a query refused as busy. |
| 3 | 3 | 6 kinds, at cad3d03 | 25,759; 60,120 | 388 | passed |

A longer sweep found a file that was never purged (seed 31101284, at 3ac8fe5). The disk had been full just when its rewrite was to go in the manifest, and on an idle node
nothing tried that again. `purge` reported it truly. A failed save now wakes the flusher.

Of 500 seeds from 9000, at 14fe65d, seed 9088 found no service with two machines lost, and is **not mended**. Its write had an unanswered attempt at the lost leader and had been evicted from the retry table, so its outcome stayed unknown. No delete turned it back.

## What it costs

All on three cores of a machine with a load average near 45, with five nodes. An A/B of waits would have shown only that noise, so these are shares of one profile.

| | |
|---|---|
| Retention off | One comparison for each piece, and one look at a short list on each keeper |
| Retention on, 40,000 points and 300 queries a second | 0.04 s of the nodes' 13.9 s of CPU, 0.3%, to find each batch's earliest time |
| That search, alone | 15 ns a point through the general walk, 6 ns by stepping over usual records |
| A delete that meets all 31 ranges, 108 MB a copy | Acknowledged in 0.07 s, purged in 4.1 s with `purge --wait` |
| Counting 94 million points for `retention` | 0.11 s. It reads stored hours, so it grows with the data, and was not tried on a large cluster. |
