# Queries by attribute

## The problem

A query by attribute was a list of plain ones, one for each period and feeder, whose rows were put end to end or added up. Each of those sorted, merged feeders, found the present and waited for ranges by itself.
Models that tested the clients, the connectors and the operator's tools found seven faults of that kind: [in `where`](bugs/where-was-unsorted-and-dropped-readings.md) and [in `by`](bugs/rows-by-attribute-did-not-add-up.md).

## Decisions

None of the losers was built, so these are arguments.

**Points are one plain answer, filtered.** It is of up to 4,096 meters, over all the times at which any of them is wanted. Order and copies are then the plain answer's, with no second merge to get wrong.
A merge of each period's answer would have read less, but needs all of them open at once, and a refiled reading could slip between two. The price is that unwanted points of those meters are read.

**A meter that is wanted for separate times has its summaries made from points.** Keepers' rows for each period would have had to be joined across feeders, copies and marks. A moved meter is read as points anyway.
All other meters still get the keepers' rows.

**An id's feeders are merged as in the plain total, and labelled afterwards.** Shares carry a label, and a register books its steps turn by turn.
One pass for each label would have needed no change there, but an id on a thousand feeders would have been read a thousand times. Marking such rows as estimated would have marked every ordinary move.

**The step between two feeders goes to the earlier.** That is where a load's hold goes, and it gives the same rows as a dated row with no feeder, if the date is that of the first reading on the new one.
An increase by feeder with unique ids gives it to the later, but there the attributes do not depend on the feeder.

**A meter that returns to a value within a bucket gets a label of its own.** Its parts are joined in the client, and only in the buckets where they meet. Other meters cost no more than before.

**An undeclared id's stretches are cut wherever any of its feeders has a change.** Each feeder first kept its own. Readings that were refiled between two sweeps then counted in both: 160 kWh for 100, in
`TestATotalByAttributesCountsOnceWhatIsRefiledBetweenItsStretches`. A check for deletes would have missed a copy that is only written, and pins would have had to outlast each sweep's source.
With the cuts, one sweep reads a time on all feeders. The price is that an increase's part of a bucket with no reading is marked, though the cut was for another feeder.
One of 180 seeds showed that, as a mark that a row of `by` had and the same row with `where` lacked. In one of 240, such rows of two namesakes differed in `max`.
So where such a row of `by` is marked, the test compares only its sum.

**A meter that changes is still read by id,** with namesakes told apart as in a total of feeders. Searching the feeders of every moved meter instead made the totals below five times slower.

**A list or a pattern is refused only if no meter has had it.** `T1,T2` and `T*` selected nothing, silently. Refusing their characters outright would have refused `Hill, North`.
A comma counts only if a meter has had one of the items. SQL compares text, as PostgreSQL does.

## What it takes

Five nodes on eight very busy cores held a week of hourly readings of 2,000 meters with undeclared ids. 200 had moved and changed their transformer, at 120 different times. Each figure is the median and range of three runs, in seconds.

| | before | after |
|---|---|---|
| Daily increases by transformer | 5.8 (3.5 to 7.2) | 5.6 (5.2 to 5.9) |
| Daily loads by transformer | 3.8 (3.7 to 3.9) | 3.8 (3.8 to 4.2) |
| One transformer's points | 0.5 (0.5 to 0.8) | 0.5 (0.3 to 0.7) |
| Its meters' daily summaries | 0.6 (0.4 to 0.6) | 0.5 (0.4 to 0.6) |
| Its meters' daily increases | 2.2 (1.9 to 2.4) | 5.8 (5.7 to 5.9) |

The last has a row for each feeder, as the plain answer does, so each stretch of a moved meter takes a search of its feeders.

## What was left

Namesakes' parts could be joined as one meter's, and an id on over 16 feeders was not cut at its other feeders' dates. Both were [mended later](bugs/namesakes-by-attribute.md).
