# SQL gave other answers than PostgreSQL

**Found by** a model that held SQL to PostgreSQL 15 on real processes. The overflow was in the manual.

| how it showed | cause | fix |
|---|---|---|
| In Jerusalem, a week was named as the one before | Changes of clock were sought only a day before the window | Look back a whole bucket |
| A held cursor took a later zone and `now()` | It pointed to the session's | It has a copy |
| A rollback left its cursors | Portals did not know their savepoint | They do |
| `COPY` wrote `true` for `NULL -9999` | Every number was a truth value | Keep the text |
| HTTP gave the year 294247 for infinity, and 230.10000610351562 for a `real` | Raw numbers went to the writers | Print as the wire does, or refuse |
| A timed-out statement got 503 | Every cancelling counted as passing | It gets 400 |
| A sum overflowed to infinity | Keepers had no way to tell | A new kind of entry tells, and a strict plan fails |
| A `UNION` merged the rows of a side's `DISTINCT` | The cast came first | It comes last |
| `bigint` to `real` was a digit off | It was rounded twice | Once |
| `'12:30PM-08:00'`, a fraction after a clock in an interval, `trunc('1')`, `select $1, $1 + 1` and an overflowing `stddev` had answers of their own | | They are refused |

**Rejected.** Failing on an infinite result at the gateway: stored infinities are legal, and `HAVING` can hide an overflow.
Quoting the empty text in HTTP's CSV, to tell it from NULL: totals would no longer equal those of `query`, byte for byte.

**Tests.** `tests/sql/testdata/statements.txt`, `TestRefusalsNameTheirCause`, `TestNoFormatTurnsAValueIntoAnother` and `TestAStrictPlanFailsWhereverItsArithmeticOverflows`.
`TestAStrictPlanFailsWhereverItsArithmeticOverflows` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).

**Cost.** Keepers tell of no overflow [before version 5](earlier-clients-got-silent-buckets.md). PostgreSQL's `avg` also fails if the sum of squares overflows, where this one gives the mean.
