# A window by meter held hundreds of meters after some joins

**Found by** a model testing SQL's memory.

**How it showed.** After a `LEFT JOIN` from a list of meters, or a join with a condition on `value`, a window by meter held a whole lot of 512 meters, and could fail with `54000`.

**Cause.** A join's stretches could follow the readings' only if it kept no unpaired rows, which came at the lot's end. And keepers that filter some meters' readings give them by feeder, so a moved meter comes in two places.

**Fix.** An unpaired row now goes with the readings of its meter. A filtered read is held as one stretch if it has up to 32,768 rows. Otherwise it is given up, and the lot is read by meter and filtered on the gateway.

**Not taken.** Always filtering on the gateway, which would have a search for a few high voltages fetch every reading. Reading fewer meters at a time: no number suits both a day and a year.

**Cost.** A lot whose filter passes more rows is read as if it had none, after one short wasted read. That was not timed.

**Tests.** `TestAWindowByMeterHoldsFewMetersAfterAnyJoin`, which was the known bug's and fails without the fix, and `TestAMetersRowsStayTogetherAfterAnyJoin`. Their fleet now filters, and gives filtered rows by feeder, as keepers do.
