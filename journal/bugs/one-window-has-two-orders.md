# Two functions of one window saw its ties in two orders

**Found by** a model that compared SQL's answers with PostgreSQL's.

**How it showed.** With another window's function between them, `lag(meter)` and `lag(value)` came from different rows.

**Cause.** Each function sorted the rows again, in the order of writing.

**Fix.** Windows that sort alike are computed side by side, and rows that are in order stay as they are.

**Test.** `TestFunctionsOfOneWindowSeeItsTiesInOneOrder`. Without the fix, 259 of its 300 rows differ.
