# A meter that left a feeder and came back had its stay counted on both

**Found by** a model testing connectors and queries.

**How it showed.** Of 24 kWh, feeder 14 was given 24 and feeder 15 another 11.75.

**Cause.** A keeper sees one feeder, so it took the stay for an outage, and spread the step over it.

**First fix.** A step over a silence was set aside, and the client looked for readings of the same register on the meter's other feeders.
But a feeder that has every other reading, or one a day, sees a steady series with no silence, and took all the growth. Nothing on that feeder can show it.

**Fix.** The search of silences is gone. Every meter of a feeder's increase is looked up in the directory, 2,048 at a time. Keepers add up those that are on no other feeder,
and the rest are read with their other feeders, whose readings are held against each step. Readings in turn count on neither feeder and are in doubt, since nothing says which one fed the meter.
One misfiled reading takes nothing from its feeder. Nor do readings with no feeder, which the empty feeder used to count as well (`TestReadingsWithNoFeederAreNotBilledTwice`).

**Cost.** A listing and a look-up before the read. A meter that was ever on another feeder is read by itself, since the directory has no times: a tester measured 3.7 to 5.3 s for 10,000 such meters, and 0.02 s before. That has since been [narrowed](increase-reads-moved-meters-one-by-one.md).
The query fails if the directory, or a feeder that one of its meters was ever on, is down or marked. To put the steps in doubt then was tried before:
a slow directory gave 200 with a low count, which two checkers took for wrong answers. An id on over 16 other feeders is still not looked into.

**No bug.** A tester's plain model of the release gave other totals now and then. It bridges a stay on a feeder that was not asked for. Made to print such stays, it had one before each difference that was looked at.

**Test.** `TestFeedersIncreasesNeverOverlap`, `TestReadingsFiledInTurnAreInDoubtAndAStrayIsNot`, `TestStayOnAnotherFeederCountsOnlyThere`, `TestStayBetweenTwoFeedersCountsOnNeither`,
`TestIncreaseOfManyMetersComesOnceAndInOrder`, `TestALongStayElsewhereIsLeftOut`.
