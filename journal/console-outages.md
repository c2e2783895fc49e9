# Outages in the console

A feeder of 20 meters that had been dark for 11 hours showed a latest total of 20 at 90 days, with no warning. The console went by each bucket's `count`, which misses an outage inside one bucket, and waited four buckets
before it called the readings stopped. Five meters that had moved away drew a warning for ever.

| option | |
|---|---|
| Fetch every window at the meters' own pace | 777,600 rows for 90 days of ten-second meters, past the limit of a total. |
| A new column for the time that meters held | Exact also where all read 0, but it changes every format for one page. |
| **Take that time from `sum / mean`** | Chosen. It is in every total already, and any outage lowers it. The other two were argued, not built. |

Up to six uneven buckets, and [those with new meters](bugs/console-misses-short-outages.md), are fetched again in 400 parts, twice over, so that the warning has the same count and about the same time at every zoom. Where the mean is 0 the quotient says nothing, so the row has that time as `held`.

The threshold of 80% is gone, since it called three dark meters of 20 healthy. The price is that a meter which is retired for good keeps its feeder's warning on, until its readings are deleted or expire.

## A move or a namesake

The outage page took any later reading under another feeder for a move, which hid a dark meter whose id is also used elsewhere. Declared ids now decide. Undeclared, it is a move only if the other feeder
has no reading between the id's first and last on this one. That made every switch away and back an outage, and the meter dark for good once it had moved.
Now such an id is one meter if it took turns: by its own pace, it was dark on the other feeder when it left, and dark on this one when it was last there. A namesake passes for that only if it began, or woke, and fell silent again within the other's outage.
A pace from a sample of the feeder would cost fewer requests, but quick meters would make two slow namesakes seem to take turns. The same test makes a meter's own view warn that it mixes two, which a bucket's one feeder had hidden.

## Extremes in a wide window

Five of 20 half-hourly meters of 1 kW were dark from 10:30 to 12:30. Their holds run out at 11:15, so no hour had a mean of 15, and the 30-day view gave 16.25. With only a few hours of readings, no finished hour had 20 either.

| option | |
|---|---|
| Take the extremes from the steps that the search for outages refines | It needs no request, but mixes lengths of step, so no label is true. |
| Finer steps in every view | One more total each time, where no outage blurs anything. |
| **Up to 5,000 finer steps across the readings, if a meter is dark** | Chosen. That is 10 minutes in 30 days, and 30 in 90. The others were argued, not built. |

A shorter outage still blurs, and a blackout has no load to show, so the figures are marked *with gaps*. The end of the readings is no gap, and no longer hides an earlier outage as the worst.

## Wrong guesses

- Expecting a moved meter only until its last reading hid a blackout that ends with a change of feeder. The console now asks whether it was heard anywhere within 2.5 intervals.
- For slow meters, lengthening **Silent for** unasked would hide the quick ones among them. So the page offers it.
- The first view of old readings ended where their holds run out, and so warned of a stop. It now ends at the last reading.
