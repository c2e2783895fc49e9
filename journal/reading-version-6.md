# Reading version 6

The mechanisms that came after cc2dfc6f were read at 89187258, by a language model that had written none of them, for ways to lose a point or answer wrongly.
**None was found in what the table lists.** Only the last column was run. The rest is argument.

| mechanism | suspicion | why it holds | tried |
|---|---|---|---|
| Flat copies | An odd value or time changes as it is packed, or on another processor. | A point that does not come back bit for bit is kept raw. | NaNs, -0, infinity, 2^49, steps from 1 ns to days, and a series past 4,096 points, with AVX-512, AVX2 and plain Go: `TestOddPointsPastEachBoundComeBackFromACopyOnEveryProcessor`. No other architecture was run. |
| | A correction, a slide or a widening changes an open answer. | Words are added only past a reader's count, and all else goes to new memory. | The same test keeps a frozen reader through each. |
| Kept registrations | A write is saved though its entry has gone. | No delete or restore removes an entry. Mending a loss doubts every range before it lists the meters, and a range judges by the oldest stamp that is vouched for. | `TestAKeptRegistrationLapsesWithALossInTheDirectory`, which fails if the leader drops the stamp. It sends the doubt, and destroys no disk. |
| | A sequel vouches for a whole piece, of which only a part was registered anew. | The range judges the rest's stamp and turns before it asks for that part. | |
| | A restart, or a node of version 5 | They are only in memory, and are not sent before version 6. | |
| A district's entries at gatherers | A meter with another feeder skips its turn. | Only an entry that is alone comes back as saved. Its sender does the others. | |
| Stored figures | Those of version 1, as a117c853 wrote them, are used or hide their blocks. | Each begins with its version, and a page with an unreadable one is opened. Files of e91e0900 have none. Such history is only slower to add up. | `TestStoredFiguresChangeNoTotalOrIncrease` on 12 seeds, in a build that labelled the first half of each series as version 1. No file of a117c853 itself was opened. |
| Bills' fast paths | Whole buckets skip a mark, or a band takes another's rows. | They apply only to plain use with a reading on both edges, and a run of rows ends at the next band. | |
| PostgreSQL's wire | A remembered field outlives its format or time zone. | It is forgotten after each statement or fetch. | 20,000 odd rows as text and in five kinds of COPY have PostgreSQL's bytes: `TestLongAnswersKeepPostgreSQLsBytesInEachFormat`. |

Not read: the new rules of the estimator, the search for switched registers' nearest readings, and pacing. How copies learn of deletes, splits and refiling has not changed, and was not tried again.

## The catalogue without the attributes' range

Once the catalogue listed `meters`, any look at columns read the attributes' names, and failed with their range. A look-up that names one other table in a plain condition now does without, as psql's `\d readings` does.
The first draft took an outer query's column for the table's own, and so lost rows. `TestOnlyALookUpThatMayShowMetersNeedsTheAttributes` has that case.

The drivers remain a [known issue](../docs/known-issues.md#service-and-speed). JDBC and SQLAlchemy name the table across a join, so its condition would have to be carried over.
ADBC asks for every column of every table as it connects. To leave the attributes out, or to give the last that were seen, would be a partial or stale answer with no mark.
