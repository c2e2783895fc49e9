# `avg` answers where PostgreSQL overflows

**Found by** a model that read the manual against the promises.

**How it showed.** The mean of 10²⁰⁰ and its negative was 0. PostgreSQL fails, so that is neither its answer nor an error, though it is the true mean.

**Cause.** PostgreSQL's `avg` shares its state with the variance, whose sum of squares overflows. Keepers send only a sum and a count.

**Fix.** The gateway's `avg` now adds up the squares too. Keepers cannot, as PostgreSQL's overflow depends on the order of rows. They report one if a mean joins a finite value or sum of 10¹⁴⁰ or more with another.
As with any overflow, they can say so only from version 5.

**Cost.** Some means of such readings fail where PostgreSQL answers. One that the gateway joins from several groups takes a third figure from the keepers, which was not timed.

**Tests.** `TestAvgFailsWherePostgreSQLOverflows` and `TestAStrictMeanOfVastReadingsFailsThoughTheyCancel`. Both failed without the fix.

**No bug.** The same reader noted that the table `latest` has readings that are dated ahead. It is defined as `DISTINCT ON` over `readings`, and PostgreSQL's answer to that has them too.
