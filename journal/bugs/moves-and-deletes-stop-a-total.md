# Steady moves or deletes ran a total out of time

**Found by** the project's fault run with `--erase`, seed 2701, and the independent history checker, seed 1107.

**How it showed.** Totals and increases over several feeders passed their 6 or 10 s, some with no fault at all. They were all 35 of the first run's failed owed calls, and 95 of the second's 112.
Other wide queries of those minutes took 2.5 s at most in the first run, so it was not for want of cores alone.

**Cause.** A total listed its meters before and after the read. It began again if one had moved, or if a delete [might hide that](delete-hides-a-move-from-a-total.md).
After two deletes it read singly each meter that had ever moved, and after three moves every meter. Both loads move and delete all the time, and the longer a total took, the surer it was to meet another.
Each meter that was read singly was also looked up in the directory.

**Fix.** Keepers add up only the meters that were listed, each on the feeder where it was listed. A meter that comes to a feeder later has only points there that were written during the query, and none of those is owed.
So nothing can count twice, and the second listing, the further reads and the stores' memory of deletes are gone. A moved meter's load is read from its listed feeders, without the directory.
Past a million meters the names come from the directory, a million at a time.

**Cost.** The names go to the keepers. Past a million, each million asks the ranges again, and a partial answer lacks the meters of a gap in the directory.
A meter that is sent again under another feeder, and deleted from its first, both between the listing and the read, is on neither. Any query that passes the two feeders at different moments can miss it so.

| an hour by the command, on five nodes and a busy machine, one run each | before | after |
|---|---|---|
| load of 900,000 meters, one in 1,000 of them moved | 3.0 s, 90 MB | 2.2 s, 102 MB |
| their increase | 15.3 s, 77 MB | 7.1 s, 119 MB |
| load of all 2,400,000 | 7.8 s, 91 MB | 5.0 s, 147 MB |
| their increase | 9.3 s, 93 MB | 6.4 s, 132 MB |

**What remains.** A meter that is on several of the feeders still takes a scan for each, [about ten meters at a time](meters-wait-behind-a-slow-one.md).

**Test.** `TestSteadyMovesAndDeletesCostATotalNothing`, in which a total took 258 scans before and takes 2 now, and `TestALoadOfMovedMetersNeedsNoDirectory`.
`TestAStayThatComesAfterTheCensusTakesNothingFromAnIncrease`, `TestATotalIsThatOfItsMetersHoweverFewACensusHolds` and `TestDigestsAgreeWithThePoints` guard the figures.
