# Totals were refused while readings got their feeders

**Found by** a model reading the project's own records.

**How it showed.** While a history was sent again with feeders, totals and SQL's groups got 503.

**Cause.** Any move anywhere spoilt a whole read, and there were four.

**Fix.** After two reads, a total is made in bands of meter ids, each an ordinary query with its own watch. A band that is overtaken is cut in four. SQL's third read fetches the points, of which a query can leave out repeats.

**Rejected.** Taking back the stretches of moved meters never ends, since others move during each round.

**What it costs.** Such a total needs the directory, and takes many more scans. It is still refused after 4,096 reads of bands, or 8 of one meter. An answer of over a MiB has begun by then, and still fails at its end.

**Tests.** `TestTotalsAndGroupsAreServedWhileReadingsKeepGettingTheirFeeders`. `TestATotalThatIsOvertakenEveryTimeFailsOrGoesWithoutTheEmptyFeeder` now moves one meter's channels, since its earlier case is served.
