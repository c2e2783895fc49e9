# The register's rule gave wrong figures and called them sure

**Found by** a model that generated sites from their true use: six kinds of load, 25 mishaps, and readings from five minutes to a day apart. Testers had broken the rule three times before.

**How it showed.** Of 15,000 sites, 1,321 had a day that was wrong and sure. 967 were swaps for a used meter at 11 to 90 times the site's greatest load, and 214 were counters that are reset.

**Cause.** Any rise of up to 100 times the pace was sure, as the pace came from only eight rises and a tighter bound would have marked sound meters. False readings were found by a greedy search,
with a case for each find. It took the first explanation that fitted, and never said that another fitted too.

**Fix.** The pace comes from 128 changes on each side, so the bound is ten. The search is gone. Each meaning of a step, and each stretch of false readings, has a cost, and the account of least cost is booked.
Where another costs hardly more and gives other figures, the bucket is in doubt. The costs were set by hand, against this generator and the earlier tests.

| of 15,000 sites | before | after |
|---|---|---|
| Wrong and sure | 1,321 | 70 |
| Of the 600 with no mishap, with a day in doubt | 8 | 5 |

On an earlier tester's generator, which the costs were not set by, 273 of 1,199 sites were wrong and sure, and now 176. One of its kinds is worse: two swaps in a row (72, now 79).

**Cost.** More mishaps are marked though the figure is right: a false zero just after a new meter is fitted, for one. On a busy machine, a day's increase of 30 registers that report every 10 s took 0.09 s for 0.045.

**What the fix broke.** A model testing it found three regressions, all since mended.
A lone burst cost as much as a swap, so days of a daily counter between two bursts, or of a register between two false zeros, were cheaper to call false. Readings that count up from near zero, that cross the course,
or that lie between zeros can no longer be false. A steep step now looks four days out for its like. And a voltage took 30 times as long and held up other reads, so a series that often slips is put in doubt without being weighed.
`TestBurstsOfUseAreNotTakenForFalseReadings` and `TestASeriesThatIsNoRegisterIsInDoubtAtOnce` show them.

**What remains.** A counter whose first step or two after a reset reach the day before's total looked like a dip, which is [now in doubt](counter-resets-taken-for-a-dip.md). Most of the 70 report four times a day or less. A used meter that reads a little higher, two swaps in a row, and a new meter just below a rollover give the very readings of a sound meter
under a heavy load, so no fix exists. A register that sticks for over four days reads as idle in a window that does not reach its leap.

**Wrong and measured.** "Sure" above means that the meter is in `count`. In 1,000 seeds of each mishap, only swaps for a higher meter gave a wrong day with `estimated` 0: eight sites, and two more in an outage.
The test now forbids that after any other mishap, and `TestKnownBugASwapForAHigherMeterCanPassForUse` shows one of the eight.

**Test.** `TestADaysIncreaseIsRightOrInDoubt`. A swap for a meter that reads a little higher is a limit in the manual, and a declared exchange makes it right: `TestAPlausibleRiseIsUseUnlessAnExchangeIsDeclared`.
