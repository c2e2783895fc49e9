# One move had a fleet's total read again, the slow way

**Found by** reading [an earlier fix](refiled-day-counts-twice.md). If one meter in 30 moves in 90 days, a fleet of 40 million has a move every six seconds, so nearly every total meets one.

**How it showed.** The first guess was that the slow way refuses over a million meters. It does not: a total lists them a million at a time, and an increase by feeder marks moved meters as estimated.
What is refused is an increase that ranks or filters meters. It was read three times in vain, and the fourth read holds a row for each.

**Cause.** The directory's second list shows that a meter may have counted twice, but not which of its feeders is the new one, nor what the keepers saw there. Their sums had already been added together.

| option | outcome |
|---|---|
| Read all again, with the new list | Another meter moves meanwhile. |
| Subtract the moved meter | What was counted is not known, and a minimum cannot be undone. |
| Read its two feeders again | Other meters share those with feeders that are not read again, and could count twice. |
| Keep the frames, and ask again only for some | They take about 430 MB for 30,000 ranges and a day's quarter hours of three channels (calculated). |
| Have keepers add up its ranges again | It never ends while meters keep coming to one feeder. |
| Have keepers leave out meters that came after some log index | It needs no second list, and may be the best. But each range would have to record arrivals, and a false one would drop readings. Not built. |
| **Take back its ranges' shares, and read their meters by name** | Chosen. It changes only the client, and each range is taken back once at most. |

**Fix.** `caller/query/fleet.go` and `ledger.go`. The meters that need their other feeders are now read after the keepers' sweep, and not among it, so that a share holds only what keepers added up.
Shares that outgrow 32 MiB are added to their neighbours. A top keeps 64 spare rows, and is read again if what was taken back had crowded out more.

The table has round trips, and scans in brackets, on 150 modelled nodes with 3,000 ranges. It is `TestAQueryOfTheWholeFleetKeepsEveryMachineAtWork`, with a meter moved at every 600th scan of totals. Time is simulated, and no real cluster was measured.

| query | calm, at 22b4274 | calm, now | with moves, at 22b4274 | with moves, now |
|---|---|---|---|---|
| One load | 61 (11,363) | 66 (11,403) | 179 (21,296) | 71 (11,438) |
| One increase | 84 (11,531) | 88 (11,563) | 201 (20,452) | 94 (11,673) |
| Increases by feeder | 46 (6,166) | 58 (6,198) | 134 (17,005) | 61 (6,275) |
| Top increases | 56 (6,166) | 58 (6,198) | 259 (29,627) | 61 (6,317) |

So a calm query pays 4 to 26% more round trips, since its two reads no longer overlap.

**What failed on the way.** Three drafts counted too little. A meter that was filed anew after its range had been listed was not followed. Nor was one that had moved long ago, and was filed anew just before the listing.
And a new feeder in a later batch of names took a meter's steps, though it was not read.

**A wrong answer that it brought.** Each stretch has a share of a feeder's row, or of the row of `all`. A plan with steps was given each share as a row, so counts, averages, filters and rankings of such rows were wrong, with no move at all.
Sums of sums were right, and those were all that its tests took; a test of SQL found it. Such rows are now added up before the steps, as they are without steps (`TestStepsTakeEachRowOfAFleetsTotalWhole`).

**What remains.** A query is no snapshot. Readings that are deleted while it runs may be missing, even if they have been sent again under a feeder that it has already passed.
Groups of readings by meter are still read again whole.

**Tests.** `TestMetersThatMoveDuringAReadOfTheFleetChangeNoFigure`, `TestADayThatIsFiledAnewWhileMovesAreMendedCountsOnce`, `TestAStayThatComesAfterAMeterIsNamedTakesNoneOfItsGrowth` and
`TestTheLeastAreSoughtAgainIfMovedMetersHaveCrowdedThemOut`. The simulator's analyst moves a meter during its increases, and catches the planted bug "take nothing back for a meter that has moved".
On five processes, with 1,500 meters' days being filed anew, none of 959 increases by feeder was too high or failed. About half were of `all`.
