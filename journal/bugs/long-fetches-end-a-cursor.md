# Long fetches ended a cursor

**Found by** reading the encoder of rows while profiling it.

**How it showed.** With `FETCH_COUNT` at 12,000, psql got 4 million rows and then "needs more than the limit of 256 MiB".

**Cause.** Each `FETCH` of over 8,192 rows made tables of known fields, and held their memory in the cursor's budget. The tables went with the `FETCH`, and the account stayed.

**Fix.** They count only while rows are being encoded.

**Test.** `TestACursorOutlastsManyLongFetches`.
