# A meter that left a feeder and came back had its stay counted on both

**Found by** a model testing connectors and queries.

**How it showed.** Of 24 kWh, feeder 14 was given 24 and feeder 15 another 11.75.

**Cause.** A keeper sees one feeder, so it took the stay for an outage, and spread the step over it.

**Fix.** A step over a silence is set aside, and its series goes to the client, which looks for readings of the same register on the meter's other feeders. If it cannot look, the query fails.
At first the step was then put in doubt, but a slow directory gave 200 with a low count, which two checkers took for wrong answers.
That costs the series' blocks and a read of the directory for each meter with an outage.
A meter on several of a total's feeders was at first not looked into, so 14 and 16 were given its stay on 15. Its merged register now sets silences aside in the same way.

**Still open.** A feeder that has every other reading, or one a day, sees a steady series with no silence, and takes all the growth. Nothing on that feeder can show it.
Every meter of every feeder's increase would have to be looked up in the directory, which such a query does not need today. That was not built.

**Test.** `TestStayOnAnotherFeederCountsOnlyThere`, `TestStayBetweenTwoFeedersCountsOnNeither`; `TestFeedersIncreasesNeverOverlap` shows the rest.
