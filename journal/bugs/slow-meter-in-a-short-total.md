# A total of a short window had too little of a meter that reports seldom

**Found by** a model comparing the manual with the promises. A model testing totals added the daily meter that missed a reading, and the slow meter that has just moved.

**How it showed.** A meter reports 6 kW once a day. A day's total by hour had 6 in each. The first hour alone had 0.1, with the meter in `count`.

**Cause.** An hour's total read four hours before and one after. That shows one reading, which has no interval and so holds for a minute.
The first reading on a new feeder had no interval either, and ended the hold of the last on the old one.

**What failed.** Twice, every total read four days before and one after. Both were undone.

- A meter of 10 s that was dark, but had been heard twice a day apart, added its full load to an hour.
- For four days after 2,000 meters had moved, an hour's total of both feeders took 12.7 s against 0.03, and 1 of 24 callers was served against 20.
- A minute's total was refused for the replaced copies in its margin.

The store cannot find a series' nearest readings much faster than by walking its blocks, since hourly files have no table of names.
For 500 meters at 10 s a keeper took 3 ms for an hour's total with a margin of 4 hours, 11 ms with 60, and 45 ms with 200. Listing their names over 60 hours took 72 ms.

**Fix.** The rule now names no window: the nine gaps around a reading count as far as they lie within eight days of it.
Before a total, keepers walk the 61 hours in which a reading can still hold, and decode only the blocks at the window's ends. They name each series whose holds the margins may get wrong,
whatever lies beyond. A second look, at those alone, clears the ones that have only begun or ended. The rest are read in full, on all their feeders, and only they are searched for replaced copies so far back.
Every other series is read as before.

The only reading on a new feeder holds for as long as the last on the old one would have. A copy goes by the feeder with more of the four readings before it, and not by how many the window happens to take in.

**Cost.** Medians of five totals of 2,000 meters at 10 s on two feeders, in ms, on five nodes of one busy machine:

| | the last hour | by feeder | the last day |
|---|---|---|---|
| No move | 33, was 11 | 21, was 5 | 95, was 89 |
| 1,000 have just moved | 599, was 538 | 34, was 9 | 5,047, was 4,401 |
| And 2,010 daily meters | 1,283, was 1,357 | 118, was 28 | 4,952, was 6,349 |

**Strays.** At first each series was judged by its own readings. But a reading with no feeder, or a lone one, takes its interval from other feeders, and the history checker found about 3 such wrong rows in 5,000.
Now the ids of such readings are looked up, and the edges of all their feeders are judged together. A fast meter fits, so a misfiled batch costs a look-up and no points.
A reading that is lone only in the margins does not fit either. With strays added to the seeded test, 69 of 2,400 windows still differ from the whole, where 152 did.

**What remains.** Keepers do not know which copies are replaced, and those can make a series with no feeder look steady. The search for copies goes by what keepers name, so neither can simply come first.
To be exact, every such series would be searched over its 18 days, which is what failed above, so that was not built.
Windows also differ because an id's feeders are told apart by the 32 readings on each side, and the margins hold fewer of a slow meter's. With seeded strays and wandering meters, 10 of 10,800 hours differed when asked alone, 3 of them in `sum`.

A total of only the new feeder cannot see a moved meter's interval. No simple rule gives it: one reading looks the same from a new meter of 10 s that went dark, and a longer hold would overstate that.
Reading the other feeders would make a feeder's load fail whenever they or the directory are down, so it was not built.

**Tests.** `TestABucketsLoadIsTheSameInEveryWindow`, `TestADailyMetersLoadIsTheSameInAShortWindow`, `TestATotalFetchesNoEarlierDaysOfFastMeters`, `TestAStrayReadingsLoadIsTheSameInAShortWindow`,
`TestAReadingThatIsLoneOnlyInTheMarginsTakesNoStraysInterval` and `TestAMisfiledBatchHasNoEarlierDaysOfFastMetersFetched`.
`TestReplacedCopiesHideNoSlowSeriesFromAShortWindow` and `TestADailyMeterCountsOnItsNewFeederAtOnce` are expected to fail.

The fix for strays made [one poll with no feeder slow later totals](one-poll-with-no-feeder-slowed-totals.md).
