# Meters waited behind one whose range was slow

**Found by** a model reading the code, while it looked for the cause of [totals that ran out of time](moves-and-deletes-stop-a-total.md). It was shown on a mock cluster only.

**How it showed.** One meter in ten was on a range that took 200 ms. A total of 600 that had moved took 6.2 s, and a list of them as long. Late in the independent checker's run, a total has about a thousand such meters.

**Cause.** A query reads about 16 meters ahead, and one whose few bytes had come kept its place until all before it had. So each round took as long as its slowest call.

**Fix.** Such a meter counts for its bytes against the query's 4 MiB. No more calls are open at once than before, and the order is the same. The total takes 1.6 s.

**Test.** `TestAMeterThatWaitsForASlowRangeHoldsUpNoOthers`. `TestMetersThatWaitTheirTurnHoldBoundedMemory` guards the bound.
