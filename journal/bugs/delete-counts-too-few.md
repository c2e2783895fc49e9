# A delete counted fewer points than it removed

**Found by** a model testing connectors.

**How it showed.** It said 10 where the query gave 20.

**Cause.** The count was a summary by meter, which keeps one value for each time.

**Fix.** The count keeps the points that the raw answer does.

**Test.** `TestReadingSentWithAndWithoutAFeederIsOne`.
