# A total or increase that overlapped a replacement had the reading twice

**Found by** a model testing queries, as the rest of [an earlier bug](query-has-a-replacement-and-its-copy.md).

**How it showed.** A register with no feeder was sent again with one while an increase of `all` ran. Its growth of 10 was given under both feeders.

**Cause.** The search for replaced copies came only before the read. Keepers add a total up, so the client cannot leave out single readings afterwards.

**Fix.** One check serves every answer that has copies which it did not look up itself (`client/recheck.go`): totals, increases, lists of meters, and what a sieve had no room to remember.

1. After the read, the search runs again over all but the stretches that it found before. Any that it finds were replaced meanwhile.
2. A delete could have hidden one, but it takes the copy first. So the empty feeder's ranges are asked for their deletes since the read began.
   One counts only if the directory has its meter on both. A delete of many meters counts if it has any on both.

The first MiB of an answer is held back. If that is all of it, an unsure one is read again, without the copies just found. The fourth such read fails, or a partial answer goes without the empty feeder. A longer answer ends with an error.

A store names the last 128 deletes of the empty feeder. It keeps no others, or those would crowd them out and fail long queries.

**Cost.** A second search and two small listings, if the empty feeder has points. While copies are being replaced all the time, these queries fail, also many that would have been right.
With 3,000 registers on five processes and 2 replaced a second, 1 of 279 answers was wrong before, and none of 174 was wrong or failed after.
At up to 50 a second, 50 of 219 were wrong before. After, none of 63 was, but 58 failed or were partial.

**Rejected.** The same check in place of the sieve would be less code, but would fail every large export during a replacement.

**Test.** `TestIncreasesThatOverlapAReplacementHaveTheGrowthOnce`, `TestAScanAccountsForEachDeletionThatMeetsIt`, `TestEveryKeepersListingNamesADelete`, and those of `client/recheck_test.go`.
