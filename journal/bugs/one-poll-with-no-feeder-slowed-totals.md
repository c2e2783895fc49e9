# One poll with no feeder made later totals take scans for each meter

**Found by** a model testing [the fix for strays](slow-meter-in-a-short-total.md).

**How it showed.** One poll had come with no feeder, 20 hours before. The last hour's total of 30,000 meters took 4 or 5 s, and under 0.5 s without it.

**Cause.** The search for slow meters read each stray on the empty feeder with a scan of its own. So it did the same ids' series on any feeder that had up to 16 of them.

**Fix.** One scan names up to 2,048 meters, and keepers skip the rest (`readSeries` in `client/far.go`). The look at a slow meter's other feeders had the same fault, and does so too.

**Test.** `TestOnePollWithNoFeederCostsATotalNoScanForEachMeter`. Without the fix, 300 meters take 607 scans on one feeder and 1,238 on a hundred.
