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
has no reading between the id's first and last on this one. A meter that has gone to and fro twice is then listed as silent, which is the safe side.

## Wrong guesses

- Expecting a moved meter only until its last reading hid a blackout that ends with a change of feeder. The console now asks whether it was heard anywhere within 2.5 intervals.
- For slow meters, lengthening **Silent for** unasked would hide the quick ones among them. So the page offers it.
- The first view of old readings ended where their holds run out, and so warned of a stop. It now ends at the last reading.
