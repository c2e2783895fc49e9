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

## What is left

- With undeclared ids, the parts of two meters that share an id and a value may be joined as one meter's. The sum is right, and `count`, `min` and `max` are a guess.
- The sweeps of one total share no pins. If an undeclared id has other dates on each of its feeders, readings that are refiled between two sweeps can be missed or counted twice.
