# What a query means

The store kept every point, and still gave wrong figures with success: a total of 11 kW where the load was 1.17, a New York day cut at
midnight UTC, and an empty answer for `meter={1,2}`. All timings are from three cores of a machine that other work kept at a load average of 20 to 60.

## Totals over time

A sum of means counts a meter for the whole bucket if it reported once, and not at all between its readings. Both come from ignoring time, so a
reading now holds for a while and the total integrates. The hard part is "the usual interval", which must not depend on where frames, ranges, blocks or the window cut a series.

| usual interval | why not |
|---|---|
| Stored with the series | A new format, and a meter's pace changes. |
| The mean gap in the block or the window | A compaction or another window would change the figure. |
| The gap before | One burst or one outage sets it. |
| **The median of the nine gaps around the reading** | Built. It needs four readings before and five after, and nothing else. |

So a frame that cuts a series sends nine readings from each cut end, and the client runs the same integrator over the joins. Sending cut series as blocks was weighed and not built:
over 90 days nearly every series is cut.

The hold is 2.5 intervals. That bridges one missed reading with jitter, and gives 1.21 for the case above, where 3 gives 1.22. Holding for one interval once a
meter is known to be dark gives exactly 1.17, but then a figure at the present edge changes after the fact. The last hold can run a few seconds into the next bucket. Its energy is kept, so minutes
average to the hour, but the meter is not counted there. `min`, `max` and `mean` are over the time held, or a voltage that stopped half way would read 115 V.

A meter that reports every 15 minutes has no reading in most five-minute windows, so the scan is widened by at least four hours before and one after. The keeper passes over those
blocks and decodes only the nearest.

### An id on two feeders

It may be a meter that moved, one filed twice, or two meters. Merging them into one series averaged 5 and 7 kW. Adding values at equal times still averages twins whose clocks differ.
Treating each feeder alone counts a move twice for 2.5 intervals. So each feeder is a lane, and a copy counts in one lane but still ends the others' holds. We first kept the merge for totals by meter,
and changed that on finding that it had the twins' fault. A meter that alternates between two feeders looks like twins, and counts twice.

A total of over a million meters was refused because each had to be remembered to find those that moved. Past that size the client now reads the directory, where a meter's feeders
are neighbours. 1.1 million meters, 1,000 of them filed twice, took 1.8 s, and their 1,101 feeders' totals 0.14 s.

### What it costs

| | e1d349f | now |
|---|---|---|
| One store, 1,000 meters for an hour by minute, ms | 1.2 to 1.6 | 3.7 to 6.5 |
| One store, 16 meters for 90 days by day, ms | 4.6 to 7.4 | 55 to 71 |
| Five nodes' CPU, a feeder's hour by minute, ms (`meterlab formats --meters 6000`) | 4.1 to 5.1 | 12 to 14 |

The old total needed no times, and took old blocks from their stored hours. This one decodes both columns, and a short window's neighbouring blocks too. Our guess was twice the cost.
The first version took 6.0 to 6.8 ms for the hour; carrying the inner loop across buckets made that 3.4 to 4.0, in a quieter minute. Deciding from the four gaps before that a stretch is steady, in place of a pass for the least gap,
took 15 to 20% off the 90 days and nothing off the hour. Stored hours could serve again if they held each hour's value × time and its edge readings. That is a new format, and was not tried.

Of eight bugs planted in the totals, the seeded model caught seven. The eighth, a hold that runs past a present which falls on a bucket's edge, now has its own test.

## Increases

An increase is the same integrator, with a step in place of a hold. A step is shared over its time, since giving it to the bucket where it ends moves six hours of
energy to the next day if a reading is one second late.

Counting a fallen register from zero, as monitoring systems do, turns one false zero into the whole register. The rule by pace is a judgement, and has been tried only on generated data.
For steps up it errs towards counting: a holiday home's single busy hour is a hundred times its neighbours, so a jump must also be a tenth of the register.

## Last readings

A silent meter's last reading can be in any file, and no index lists a file's series. The plain way walks every page of the feeder: 52 ms for 1,500 meters with a week of history, against 0.1 ms
for their last five minutes.

| way | verdict |
|---|---|
| A table of last readings in each file | A new format, and still a merge of dozens of tables for each query. Not built. |
| One table for each store, kept up in the background | The first query would be cheap too, but every restart and split would read a page of each series in each file. Not built. |
| **Keep each answer, and read only what is newer** | Built. It costs nothing until it is asked for. |

The first version kept only finished answers, under their exact span. A reply is bounded in time, so a long walk never finished and nothing was kept. Now any stretch is kept, and later scans extend it.
A warm scan took 0.88 ms while the merger decoded each pair of equal points, and 0.49 ms once it just dropped one.

| `BenchmarkOutage`, median ms in three runs | five minutes | latest |
|---|---|---|
| Go client, ten queries a second | 3.9, 3.2, 2.7 | 5.0, 4.7, 1.8 |
| Go client, one hot feeder | 1.2, 1.1, 0.85 | 3.6, 0.85, 0.90 |
| CSV over HTTP | 18, 10, 13 | 11, 2.6, 3.1 |
| A list of 1,500 meters (two runs) | 128, 175 | 302, 320 |

So the aim, no more than the five-minute query, is met as text and about level through the Go client. It is missed on the keeper alone, for a list, and above all for a keeper's first time.
A merge of just the kept answer and the head might save a third of the keeper's time, by the profile.

## Refusing what cannot be honoured

An id is any text, so `{1,2}` could be two real ids. Asking the store whether a strange name exists would need no escapes, but the same request would then be an error or not as data arrived.
We refuse by shape, narrowly enough that `12-4` and `St John's (north)` need no escape. So `14-20` and a misspelt channel still give an empty answer.

A local time that was skipped or came twice is an error that gives the offsets. A date is the first moment of its day, which is always one moment, even in Havana.
