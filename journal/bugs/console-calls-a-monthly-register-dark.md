# The console called a monthly register dark

**Found by** the test of a monthly register's days.

**How it showed.** A register that was read on the first of each month was "not reporting" and *stale* in between. Among quicker meters it counted as an outage.

**Cause.** The console finds outages from a total, in which no reading holds for over two and a half days.

**Fix.** Once a total shows a shortfall, the page looks for meters whose usual pause is over two days. Those are judged by their own readings, and the total is asked again without them.
A sample of the feeder's pace would have cost less, but misses the few slow meters among quick ones.

**Test.** `TestBrowserJudgesAMonthlyRegisterByItsOwnPace`.
