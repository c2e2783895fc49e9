# Drivers could not read the table `meters`

**Found by** two models, testing connectors and a data team's work.

**How it showed.** `select * from meters` raised in psycopg 3, showed the year -290278 in ADBC, and was refused as Parquet or Arrow.

**Cause.** Open ends were infinite, and every meter has one.

**Fix.** They are 1600-01-01 and 3000-01-01, which lie beyond the time of any reading. NULL would make the usual join drop readings silently. The year 9999 overflows in Python east of Greenwich.

**Cost.** A statement that picks the present period by `valid_to = 'infinity'` or `isfinite` must change, as the changelog says.

**Tests.** The end of `TestAJoinToMetersCountsNoReadingTwice`. The table that `tests/sql` gives PostgreSQL has the new bounds.
