# A delete of many exchanges failed over HTTP

**Found by** a model testing [the fix](refiling-loses-an-exchange.md) that caused it.

**How it showed.** Ids were undeclared, and 10,000 meters with an exchange each were on two feeders. A delete of one feeder had taken 1 s. Now each try took 7 to 18 s, and got 409 or 503.

**Cause.** It made three reads for each exchange, one after another. Ranges split meanwhile, which voided its `yes`.

**Fix.** The readings next to all the exchanges are probed together, in up to six ever wider windows. One more read probes the other feeders. The same delete took 1.1 s, and 2.6 s on busy cores.

**Cost.** Where an exchange is far from its nearest reading, all of that window is read. Past 170 days, that is the whole side of the series.

**Test.** `TestADeleteComparesTheReadingsOfManyExchangesInFewScans` counts 181 scans, and fails with 512 without the fix. Its first limit of 168 was a wrong guess, and is now 210.
