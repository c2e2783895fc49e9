# A restore of many named feeders took minutes

**Found by** a model testing the operator's tools.

**How it showed.** `restore --feeder G0401..G2999` took 55 s for 13,000 points.

**Cause.** Such a span stands for a list. Each step went to a range once for every 256 feeders, and each answer had every hold. The restore then went through all those copies
for each hold, and made a query for each.

**Fix.** A step goes to each range once. Spans are sorted and searched, also for each block that is read, and the holds of one window share a query.
400, 2,600 and 10,000 feeders now took 0.3, 1.4 and 6.1 s.

**Test.** `TestRestoreOfManyNamedFeedersTellsEachRangeOnce`.

The same model saw an HTTP delete of 3,000 feeders end with 503, part done. That did not repeat: of five more deletes, one got 409 at about the time that its range split, and four passed.
A split or a new leader half-way gives that 503, as [the manual](../../docs/operating/erasing.md) says, so nothing was changed.
