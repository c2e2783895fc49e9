# Adds at the leader

**The problem.** [The relay](relay.md) has a leader compare every scattered point with its store. At 4 million points a second, that may cost little more than the look that it already takes for new meters.
It must also stay cheap when there is trouble: after a restart or a delete, and when collectors send everything again.

## Comparing

The draft took a point for new if it was later than every file. That fails for meters that report for the same times: after a flush in mid-period, each of the rest is looked for on disk. One reading from the future does the same for good.

| design | why not, or what it gave |
|---|---|
| Copy each series' newest time at a checkpoint | It holds up the loop, and the comparing would need the series' stream as well as its row. |
| **Keep the newest time in the row of the head's table** | Successive heads share the table. A row grows from 40 bytes to 48. One walk now finds the new meters and the late points. |
| **Keep the times of the layers that the table has not seen** (`unseen.go`) | They are drawn when the table begins, or a hole is filled, and never again. Merges would mix in later writes. |
| Read the unseen series' newest times in one pass | It mended the start, and left a replay at a page for each point. I had thought that a table outlives all but restarts. Every delete and step of retention replaces it too, as do two checkpoints with no write between. |
| **Read a busy stretch of time into a hash table** (`lookups.go`) | It is made once look-ups have cost as much, with about eight points of each series, and serves both. |
| **Find a repeat in the head by its id** | A scan walked through all the series between two that were wanted. |

`BenchmarkCompare` has 200,000 series, and pieces of a thousand random ones. Cells are nanoseconds a point, from single runs at a load of 58 on 32 cores. Those by a table are from a load of 80, when the first column took twice as long.

| the store | the look for new meters alone | new readings | repeats |
|---|---|---|---|
| All in the head | 61 to 78 | 89 to 107 | 34,700 by a scan, and 570 by id |
| Flushed | 78 to 86 | 78 to 115 | 10,900 to 12,500 by pages, and 1,070 by a table |
| With a new table, in mid-period | 460 to 600 | 14,100 by pages, and 1,600 by a table | 11,300 to 13,900 by pages, and 1,640 by a table |

I first left flushed repeats at a page each, as rare. A model then sent a whole utility's readings again on 16 servers, minutes later, and [27 to 79% of the batches failed](bugs/a-replay-costs-a-page-for-each-point.md).
Points that are scattered over times as well as meters still cost a page each.

## When a leader judges

The era, the turns and the restores are judged as a piece takes its place in an entry, and not as it arrives, since a delete may hold it in the queue for a second.
The log turns back adds that are proposed behind a closing. Where meters keep moving there would always be one in flight, so a gatherer's adds wait for those, and hold up the writes behind them.

Only the leader remembers closings (`ordering/closings.go`). The plan had every seat keep them, for the sake of points in doubt, but those now go by the replicated record of changes. A new leader costs older offers one more trip.
A fence that a registration carries holds back all earlier adds in its range. To spare other meters, the leader would have to remember every registration.

## A leader that cannot compare

A witness has no store, and a keeper may have a hole or a disk that hangs. Such a leader hands over within moments if a whole keeper is up and fit to lead, [even one that is leaving](bugs/a-leaving-keeper-left-points-in-doubt.md).

| answer | outcome |
|---|---|
| Send all back at once | Every sender comes to the range, at each election that a witness wins. |
| Put them off for as long as it lasts | With no whole keeper, scattered writes would fail where direct ones succeed. |
| **Send up to 16 series back at once. Put more off for a second, and then send them back.** | `uncompared_test.go` has a story for each half. A range that is closed to many meters does the same. |

I first put them off with `Unavailable`, as the plan says. The piece then tried the other seats, and one that was paused left all its points in doubt. `Overloaded` keeps it with the leader.

**What is left.** A point in doubt can be settled only by a whole keeper. While its range has none, its write ends as unknown.
