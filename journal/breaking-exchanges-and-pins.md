# Trying to break exchanges and pins

[Exchanges by meter](exchanges-by-meter.md) and [pinned reads](pinned-reads.md) were read for ways to lose data or answer wrongly, apart from their writing. The likeliest were then tried on five real processes,
through the commands, HTTP and SQL. Most trials ran once, on shared cores. The scripts were not kept.

Exchanges were tried before they were merged, so at forerunners of a099bc94. Pins were tried at 2e389b2d, and the mends at ab109cb3 or just before it.

## What broke

| trial | result | now |
|---|---|---|
| A sound namesake, beside a meter that is silent around its exchange | A measured 182 for 100 | Mended, and tried again |
| A namesake whose step the exchange nearly fits, once the exchanged meter is deleted | A measured 9.9 for 9 | [Marked](exchanges-by-meter.md#decisions) |
| Refiling a step that looks sound, but has an exchange with a burst of use | A measured 2.7 for 8.7, and the delete takes the exchange | Mended |
| A slow export of an idle cluster, across a rolling restart | Failed | Mended, and tried again. A pull still fails. |
| An export and a pull at version 5, while two meters a second get their feeder | 4 of 4 each failed. None did at e91e0900, or at version 6. | Open |
| A delete that spared a file, and then a pin | The answer's error named that delete, though it had been purged. Any later merge of the file would have ended an answer. | Mended |
| `changes --exchanges` after a loss of the first range | Said that it needs version 6 | Mended, and tried again |
| Restoring one feeder from a backup whose declarations are in doubt | Left no doubt | Mended, and tried again |
| By reading only: a paused move of exchanges, beside a delete | Could bring one back | Mended |

A first mirror of moving meters differed, through the script's own rounding of nanoseconds. It agreed once that was mended.

e91e0900 gives the right figure in the first three trials. It copied an exchange only between equal readings, and a fit must guess.

## What held

| trial | checked |
|---|---|
| 30,000 exchanges of e91e0900: rolled forward, back and forward. Then `upgrade finish` and all nodes were killed during the move, and one was emptied. | The listing, the marks, and mirrors of readings and of exchanges |
| Four of the backups of those stages, restored whole and two by feeder. One that e91e0900 restored, and restores that it began and version 6 ended. | Every increase, and the listing |
| 20,000 meters with exchanges refiled at once | Marked while on both feeders, and right during and after the delete |
| Deletes by meter and by feeder, then `purge` | The exchanges' channels are in no file |
| An accepted loss of all keepers | Every increase is marked until `declare confirm`, also after a whole restore |
| An exchange among values that are not `--valid`; 40 corrections, each read through a gateway | The figure |
| 4,600 meters that keep moving: six kinds of query and a mirror. Unique ids with no fault; undeclared ones with emptied and paused nodes. | No failure or wrong figure, in only 21 answers |
| A slow export and pull, across new ranges, a delete and two nodes that leave | The number of rows |
| A delete beside a stalled reader | `purge` passed after 9 min 2 s, the bytes were gone, and the answer failed |
| 256 killed readers | The next is refused, and `purge` passes after two minutes |
| A move before or after a rolling restart, in mid-answer | All 18 answers failed, and none was wrong |
| Seven fleets of 120 registers, read every 3 hours to monthly, with outages, exchanges, resets and moves, on a draft of the reading of long steps | 64 short windows each agree with a long one |

`delete --channel` leaves that channel's name in the logs after `purge`, with or without an exchange, as at e91e0900.

Not tried: exchanges that fill several ranges, pins past their share of memory, and the Go client except through the commands.
