# The look-up of points with no feeder had no bound

**Found by** a model testing connectors, and a model testing limits.

**How it showed.** 32 corrections 90 days apart got 503 for ever. So did a second batch of 5,000 meters whose history had feeders. One line of 7,000 fields took 1.4 GiB.

**Cause.** It read all that lay between the first and last time, with one scan for each feeder and series, all made at once, and always under the empty feeder too.

**Fix.** Wide scans have a budget of points, and give way to exact ones. Spans are made 4,096 at a time. The empty feeder is asked only about readings that another holds.

**Test.** `TestLookUpOfCorrectionsReadsLittle`, `TestLookUpIsBoundedAndCoversItsReadings`.
