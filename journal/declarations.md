# Declarations

**The problem.** An increase inferred rollovers, resets and swaps from the readings, and each mended guess drew a new wrong one. Some cases have the very
readings of a sound meter. Worst, a register that runs backwards had no meaning: 1,500 generated homes, a tenth with solar panels, gave 20,179 kWh for a day in which their registers moved by 17,016.
A utility knows all these facts, so it may now state them. Declared as `net`, that day is 17,019. Ten meters remain estimated, and the generator's outages across midnight probably explain both them and the rest.

## Where ids and channels live

| option | verdict |
|---|---|
| One setting with all of them as its value | A value has 512 bytes. |
| A setting for each channel | Each adds a claim to the range's state for good, and no one change can check that spans do not overlap. |
| One setting whose every entry is a change | Chosen. Claims already order changes and refuse a late one. |

A channel may have meters of several kinds, so a declaration can name a span of ids: meters are bought in batches. A kind for each of 40 million meters would have to be stored as exchanges are, and was left out.

## How a query learns them

A node's cache of a setting may be five seconds old, and a query must see every acknowledged declaration. So each total and increase reads the setting. A client has one
read under way, which all who asked before it began share, and that fetches only the last entry unless there is a later one. Raw queries read nothing. Copying the declarations into every range would save that round trip, but a declaration would then need all 70,000 ranges up.

If the read fails, refusing the query would take away service that sound ranges give today. It goes by the last declarations that it knew, and marks every figure.
After an accepted loss the same holds until an admin confirms. Writing back what nodes remember, as is done for buckets, would miss a declaration that no node had read yet.

## Where exchanges live

| option | verdict |
|---|---|
| In the setting | At a life of 15 years, 40 million meters make 7,300 a day. |
| A key space of their own | Nothing to hide, but backups, restores, deletes and retention would each need teaching. |
| Two series, for the final and the initial reading | A split between them makes two writes of one. |
| One series beside the meter's, with a name that no channel can have | Chosen. Frames, digests and followers each skip it with one comparison. |

A keeper could apply them as it meets them, but a frame, a range or a move may part them from their series. So an increase reads them first, and its scans carry them.
If a range has more than fit a call, the keeper sends the later series as blocks, and the client adds those up.

Finding each meter's feeder by a listing took a scan a meter: 43.5 s for a file of 300,000, and 100,000 timed out over HTTP. From the directory in bulk they take 1.7 s and 0.4 s.

## What a declaration does not explain

The first plan was to trust any step that the arithmetic allows. But with a top every fall is a possible rollover, and with `net` every false reading is a possible flow. A declaration would then have removed marks from wrong figures.
So with no greatest rate, the estimator's pace still decides what is too steep. `TestADeclarationHidesNoMishapThatWouldBeMarked` compares declared with undeclared over all the mishaps. With 1,000 seeds it found two mistakes:

- Runs of readings above the top counted as missed. With too low a top and some false zeros, only the zeros were left, and days of 3,300 kWh were a measured 0. Only a lone one is now missed.
- A new meter fitted during an outage, or at a site with a great load, passed for a rollover. Those steps now go to the estimator.

One wrong guess went the other way. A burst just after a declared reset was too steep, went to the estimator, and lost the reset. Such a step now keeps its declared figure, and is marked.

What a counter counts between its last reading and its reset is lost, which for hourly readings is a 24th. Always marking it would mark every day of a counter that is read each 10 s, so it is marked beyond a hundredth of the bucket.

No declaration can make a false reading right if a sound meter could have given it, such as 99,999 for 99,989 before a rollover. A greatest rate may mark it.

## Cost

Medians over HTTP, from five nodes on four cores of a busy machine, with those 1,500 meters and three days at 10 s. One run each, so differences of a third are noise.

| a day's | before | nothing declared | declared |
|---|---|---|---|
| Increase of the feeder | 746 ms | 607 ms | 687 ms; 919 with no greatest rate |
| Total of the feeder | 66 ms | 46 ms | 56 ms |
| Increase of one meter | 4.8 ms | 5.9 ms | 5.9 ms |

An increase makes two more round trips, and a total one.
