# `upgrade finish` fails the first polls of meters that have left a feeder

**Found by** a model testing the operator's tools. It is open, and a cost of the fix of merged rows.

**How it showed.** 60,000 meters had had a feeder, and reported with none every 5 s. In the first poll after `finish`, 12 of 12 batches got 503 in one run, and 10 in a later one.
With 150,000 meters on three busy cores, 190 of 240 did, some still after 40 s. Nothing was lost.

**Cause.** Version 5 cannot tell which meters of a merged row really took their turn. So all must take it again, in the same poll.

**Not tried.** Proving the rows in the background, a stretch at a time. Corrections would have to take the turn until then.

**Test.** `TestKnownBugVersion5TakesEveryMergedTurnAtOnce` shows the cause.
