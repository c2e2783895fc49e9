# Shortcuts failed statements that the plain plan answers

**Found by** a model testing SQL, on real processes.

**How it showed.** `ORDER BY value, time, meter LIMIT 3` failed with `54000` when two million readings were zero.
While a restore held last January, `ORDER BY time DESC LIMIT 1` of today failed with `58000`. So did today's `increases` with a condition on the meter.

**Cause.** Keepers rank by the first key alone, and the gateway held every tie. The second statement was turned into last readings, which have no start. The third looked its meter up for all times.

**Fix.** Past 50,000 ties, the statement reads again with no ranking, and its sort keeps only what the limit reaches. Those last readings keep the window's start.
If the look-up fails, all feeders are read.

**Rejected.** Streaming ties as they come: an answer that has begun cannot be read again when a meter moves.

**Tests.** `TestAFewRowsAreSortedOutOfVeryManyEqualValues` and `TestLiveStatementsAreAnsweredDuringARestore`.
Both failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).

**Cost.** With that many ties, all selected rows travel to the gateway. While a meter is being restored, name its feeder too, or its increases are slow.
