# `avg` answers where PostgreSQL overflows

**Found by** a model that read the manual against the promises.

**How it showed.** The mean of 10²⁰⁰ and its negative was 0. PostgreSQL fails, so that is neither its answer nor an error, though it is the true mean.

**Cause.** PostgreSQL's `avg` shares its state with the variance, whose sum of squares overflows. Keepers send only a sum and a count.

**Fix.** The gateway's `avg` now adds up the squares too. `TestAvgFailsWherePostgreSQLOverflows` failed before.

**It stays** for a mean that keepers make. They cannot follow PostgreSQL, whose overflow depends on the order of rows. We had them report one for any value of 10¹⁴⁰ or more.
A model testing that found that one meter's garbage reading then failed `avg` with `meter <> '99'`, since that condition is applied later. Refusing a sound query is worse than giving a true mean, so it was undone.
`TestKeepersAvgGivesTheMeanWherePostgreSQLOverflows`.

**No bug.** The same reader noted that the table `latest` has readings that are dated ahead. It is defined as `DISTINCT ON` over `readings`, and PostgreSQL's answer to that has them too.
