# A reading that is corrected under another feeder has two values

**Found by** a model comparing the manual with the promise of no duplicates.

**How it shows.** A reading of 5 on feeder 1 is sent again as 7 with feeder 2. A query by meter gives both. A summary or a total by meter takes the 5, and does not say that there is a 7.

**Cause.** The feeder is part of the key, so these are two points.

**Why no fix exists.** Take two runs with those same two writes. In one the second corrects the first. In the other, two meters on two feeders have one number, as the manual allows.
In the second run both points are acknowledged and owed, so no query may drop one and no write may remove the other. The store cannot tell the runs apart.
A summary that counted both would bill the reading twice in the first run. Nor can it take the later, since the ranges of two feeders have no common order and a stored point has no version.
To delete the reading on the old feeder says which run it is.

**Test.** `TestAReadingThatIsCorrectedUnderAnotherFeederComesOnce` and `TestASummaryHasACorrectionUnderAnotherFeeder` are expected to fail.
