# A meter that left a feeder and came back had its stay counted on both

**Found by** a model testing connectors and queries.

**How it showed.** Of 24 kWh, feeder 14 was given 24 and feeder 15 another 11.75.

**Cause.** A keeper sees one feeder, so it took the stay for an outage, and spread the step over it.

**Fix.** A step over a silence is set aside, and its series goes to the client, which looks for readings of the same register on the meter's other feeders. If it cannot look, the step is in doubt.
That costs the series' blocks and a read of the directory for each meter with an outage. A stay of one reading looks like a missed one, and a meter on several selected feeders is not looked into. Those two are open.

**Test.** `TestStayOnAnotherFeederCountsOnlyThere`; `TestFeedersIncreasesNeverOverlap` shows the rest.
