# A copy that landed after a query's search was given

**Found by** a model reading the code, and then shown on a mock cluster.

**How it showed.** A write with no feeder overlapped a write of the same reading with one, which was acknowledged first. A query of the empty feeder then began, and had the first write's value. No query before or after it did.

**Cause.** The search for replaced copies can find only those that are stored. This one landed between the search and the scan.

**Fix.** If the search finds the empty feeder unused, the query does not scan it. Otherwise points, last readings and summaries are [looked up again after they are read](query-has-a-replacement-and-its-copy.md).

**Still open.** Totals, increases and lists of meters have no second look, except for a total of all feeders, which merges each meter's. And a delete of the reading between the scan and the second look hides the replacement.
A second search cannot tell this from an ordinary replacement, so it would fail sound queries.

**Test.** `TestTheEmptyFeederAloneGivesNoCopyThatLandsBehindItsReplacement`, `TestAnUnusedEmptyFeederCostsOneListing`. `TestATotalHasNoCopyThatLandsBehindItsReplacement` is expected to fail.
