# A load that flapped, or came back later, counted on both feeders

**Found by** a model testing figures, as two holes in [the rule for strays](a-meter-away-for-one-reading.md).

**How it showed.** With unique ids, a meter of 10 kW gave 20 as measured. Its feeders went 1 1 2 1 2 2. Or it had no declared interval, and was away for one reading a day before it moved for good.

**Cause.** A stray had to have no neighbour within 2.5 intervals, and a flap leaves one at 2. With no interval none was sought, since "such a reading is estimated anyway". It is not, if its feeder shows a beat within eight days.
The new test of random paths found a third: in 1 3 2, a total of feeders 1 and 2 holds from one to the other, over the reading on 3.

**The whole kind.** A feeder holds over one missed reading. If the meter was elsewhere for it, the other feeder lacks the readings on both sides. So every such reading has *one missing on each side*, and that is the rule now.

| option | result |
|---|---|
| Mark such a reading with no look-up | Not built. It marks sound meters, and the holds in stored figures would change. |
| Look up every meter of a total, and end each hold at the id's next reading on any feeder | Not built, or timed. It alone is complete. Every total by feeder would need the directory, and would read again each meter that has ever moved. |
| The same, with the ranges' own lists of moved meters | They are [off by default](../skipping-the-directory.md#why-it-is-off). |
| **Widen the keepers' search to that rule, and with unique ids make it for every channel** | Chosen |

**Fix.** `cadence.Interval.StandsAlone` has the rule. Keepers apply it across blocks, and the client again on the nearest readings, which it reads in widening rings. So the marks are the same in every window.
A stray adds nothing only if the reading that holds over it does not stand alone itself, or a flap would lose both. A series with strays takes none of the integrator's short cuts.
Figures rule out a block with no missed reading. After four others, a keeper names the series and leaves it to the look-up, so a long window decodes only the meters that have moved.

**What remains** is where each feeder has the very readings of a sound meter, so that no search of one feeder can tell. Only the second option would.

- With no declared interval, a meter that keeps taking turns or paying short visits is a slower one on each. `TestKnownBugALoadWithNoIntervalThatKeepsTakingTurnsCountsOnBothFeeders`.
- With one, a meter that reports more often and is back within 2.5 intervals is one that reports on change. `TestKnownBugALoadThatIsAwayWithinItsDeclaredIntervalCountsOnBothFeeders`.

**Tests.** `TestMeasuredRowsNeverAddUpToMoreThanAMetersLoad` draws 200 paths over three feeders, with jitter, and compares short windows with a long one. 142 failed before.
With a declared interval they are any turns, misses and values that are not valid. With none, each feeder shows its beat between visits and up to two flaps. A lead that the search ignored `--valid` did not hold: keepers mask those values first.
`TestStoredFiguresHideNoReadingThatStandsAlone` has the blocks with figures, which the model lacks.

**Wrong guess.** That a block's `LongestGap` could rule out gaps of 1.5 intervals. It is 1.875 for an even series, so the rule also asks for 1.9 on one side.

**Cost.** With unique ids, a total that does not merge all feeders always makes the search. While the directory is down, it waits for that if any reading stands alone, as those of a daily meter seem to, and marks them.
`SETS=loads experiments/doubts/measure.py` asked five nodes on four shared cores. Ids are unique, and 0.7% of readings are missed. Each figure is the nodes' CPU in ms, as the least of 21 calm queries, in three turns of each program.

| a feeder's hourly total | before | after |
|---|---|---|
| An hour of 1,500 loads, with a declared interval | 13, 15, 15 | 16, 17, 17 |
| A day of those | 56, 63, 74 | 79, 81, 86 |
| An hour of 1,500 with none | 12, 13, 16 | 17, 18, 19 |
| A day of those | 56, 57, 58 | 67, 74, 97 |
| Ten days of 50 that report each minute | 11, 13, 14 | 17, 17, 18 |
| A day of 1,500 daily ones | 14, 15, 15 | 19, 20, 21 |

So it costs about a third more. With undeclared ids and no declared interval, nothing has changed.

## Three more, found by a model testing that fix

**It made some totals slow.** With unique ids, 1,000 meters that report on change had moved once, before the window. A feeder's total of 25 days took 52 to 62 s, in place of 4 to 6.
Many of their readings stand alone, and each was probed on both feeders. The costs above had no such meter.
A stray needs a reading of its other feeders on each side. So one digest now gives their first and last times, and only the readings between those are probed. If that read has a gap, all are.
To ask only whether they have any reading around the window would not do: the search begins 2.5 days before it, and these had moved two days before.
The total took 2.9 and 2.1 s, in one run on eight shared cores. `TestAMeterThatMovedForGoodHasNoReadingProbed` counts probes, and had 114 before.
A meter of that kind that is elsewhere both before and after the window still has each such reading probed, which was not timed.

**A unique id with over 16 other feeders counted a stray twice,** as measured, since it was taken for namesakes. Its readings that stand alone are estimated now. `TestAStrayOfAUniqueIDCountsOnceHoweverManyFeedersItHasBeenOn`.

**One visit of a lossy meter counts on both feeders,** which is still open. It has no declared interval, four short outages in a day, and then a visit of two readings, or of one and a miss.
Its feeder holds over the visit as over the outages. So what remains is wider than was said above. `TestKnownBugALoadWithNoIntervalAndSomeOutagesCountsOnBothFeedersForOneVisit`.
