# A revoked token read a sorted answer to its end

**Found by** two models, one testing SQL and one the guards, on real processes.

**How it showed.** After a token was revoked, its sorted answer still gave 29 MiB. Cancels and time limits missed sorted rows, idle cursors and `LIKE` on long texts.
One idle cursor shut other readers out of a small gateway. A sorted CSV whose reader paused had no failed ending.

**Cause.** A statement looked at its context once in 4,096 rows read, whatever they cost, and never while it gave rows from memory or waited.

**Fix.** Package `budget` counts work by bytes. The context is checked before each row leaves, and every wait ends with it. A cursor has its own goroutine, so it can end while its client is idle.
After 3.5 s it gives way to requests that lack memory. A statement also ends when its client leaves.

**Tests.** Those of `tests/sql/stopping_test.go`.
`TestCostlyExpressionsKeepToATimeLimit` and `TestAStatementEndsWithItsClient` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).

**Cost.** An idle cursor can fail with `53000` on a busy gateway. A pattern of over 20,000 steps is refused.
