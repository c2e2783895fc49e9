# A function in FROM took the outer query's column

**Found by** a model comparing statements with PostgreSQL.

**How it showed.** In a subquery, `(values (1), (2)) v(n), generate_series(1, n)` had 10 rows, where PostgreSQL has 3.

**Cause.** PostgreSQL takes such a function to be LATERAL. The analyzer did not show it the tables before it, so the name went to the outer query, which had an `n` too.

**Fix.** Those tables are looked at first, and a use of them is refused as LATERAL.

**Test.** `TestAFunctionInFromDoesNotPassOverTheTableBesideIt`.
