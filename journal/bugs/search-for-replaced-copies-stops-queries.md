# The search for replaced copies refused or slowed ordinary queries

**Found by** a model testing [that fix](reading-stored-twice.md).

**How it showed.** After a backfill of two readings to 60,000 series, `--all --latest` was refused. With a year of history on the empty feeder and no reading sent twice, it took 14 to 17 s, where the release took 0.04 s.

**Cause.** Each series was one of at most 50,000 stretches. And every point on the empty feeder was looked up, once its meter had another feeder.

**Fix.** Keepers' summaries first narrow the search to the times at which a series is on both. A scan makes its legs as it goes, so the limit is 500,000, and a delete works through pages of meters.
On an overloaded machine the year now takes 0.3 s. The backfill's queries take 6 to 7 s, and a delete of a tenth of it 7 s.

**Still open.** What does overlap is searched by every query, and the limit remains. Only removing the copies for good would end that, and readers have no right to. Nor is it [safe for nodes to](delete-uncovers-replaced-copy.md).

**Test.** `TestOnlyTheOverlapOfTwoHistoriesIsSearched`, `TestABackfillOfManySeriesStopsNoQuery`; `TestAHistoryThatWasSentAgainWithItsFeederIsNotSearchedEveryTime` shows the rest.
