# A copy that landed after a query's search was given

**Found by** a model reading the code, and then shown on a mock cluster.

**How it showed.** A write with no feeder overlapped a write of the same reading with one, which was acknowledged first. A query of the empty feeder then began, and had the first write's value. No query before or after it did.

**Cause.** The search for replaced copies can find only those that are stored. This one landed between the search and the scan.

**Fix.** If the search finds the empty feeder unused, the query does not scan it. Otherwise points, last readings and summaries are [looked up again after they are read](query-has-a-replacement-and-its-copy.md).

**Later.** Totals, increases and lists of meters got [a second search](total-has-a-replacement-and-its-copy.md). And a delete between the scan and the second look could hide the replacement.
So each batch with a meter on both now asks for its deletes, and the series that may have had one are read once more, after the look.

**Test.** `TestTheEmptyFeederAloneGivesNoCopyThatLandsBehindItsReplacement`, `TestAnUnusedEmptyFeederCostsOneListing`, `TestATotalHasNoCopyThatLandsBehindItsReplacement`,
`TestAListOfMetersHasNoCopyThatLandsBehindItsReplacement`, `TestACopyThatLandsBehindItsReplacementIsNotGivenForBeingDeleted`.
