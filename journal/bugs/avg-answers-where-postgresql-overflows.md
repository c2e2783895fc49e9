# `avg` answers where PostgreSQL overflows

**Open. Found by** a model that read the manual against the promises.

**How it shows.** The mean of 10²⁰⁰ and its negative is 0. PostgreSQL fails, so that is neither its answer nor an error, though it is the true mean.

**Cause.** PostgreSQL's `avg` shares its state with the variance, whose sum of squares overflows. Keepers send only a sum and a count.

**Not tried.** Keepers could send the extremes too. That would cost every mean two more figures, only to refuse a right one.

**Test.** `TestKnownBugAvgAnswersWherePostgreSQLOverflows`.

**No bug.** The same reader noted that the table `latest` has readings that are dated ahead. It is defined as `DISTINCT ON` over `readings`, and PostgreSQL's answer to that has them too.
