# An increase lacked rows during a restore

**Found by** a model auditing the tests, which saw that one had lost a case. Another showed it on real processes.

**How it showed.** Five days of a register were asked for while its history was being restored. The answer had 3 rows and 72 kWh in place of 5 and 120, and no error or gap.

**Cause.** The step that ends at a meter's first live reading begins in what the restore has yet to write, so its earlier buckets have no rows. That was excused on purpose, to keep live increases going, if the meter had any row to mark.
But a marked row does not say that others are missing, and a sum of the rows is short.

**Fix.** The excuse is gone. Such an increase fails, and a partial one gives the rows and names the gap. One whose meters all have a reading in or before its first bucket is still answered, as an estimate.

**Tests.** `TestAnIncreaseIsNotWholeWhileAnEndOfAStepIsRestored` has its case back. The test that required the short answer is replaced by `TestLiveIncreasesHaveAllTheirRowsOrNameTheGapWhileHistoryIsRestored`.
`TestLiveStatementsAreAnsweredDuringARestore` has its first input again, beside the later one. The estimator takes that for a replaced register, so the test requires the same marked row during the restore and after it.

**Cost.** Until a restore has written a meter's last reading, an increase that begins in a bucket before its first live one needs `partial`.
