# A query by feeder that overlapped a replacement had the reading twice

**Found by** a model testing queries, 98 times in 38,705 reads.

**How it showed.** An export of all feeders had a reading with no feeder. That was sent again with one before the export got there, and the export had it too.

**Cause.** The answer is in key order, so the empty feeder is given out first, when its reading is still current. Stored points have no versions, so the later range cannot leave out what was written since.

**Fix.** The client can tell what was written since (`client/sieve.go`). After it has read a batch of the empty feeder, it reads those meters' other feeders at the same times.
It leaves out the copies that are replaced by then, and remembers each stretch that it gives, in which the others had no point. The other feeders are begun only afterwards, so they have those replacements.
Whatever they have inside a remembered stretch is newer than the query, and is left out. A summary or last reading that either step touches is made again from its points.

A series takes one stretch, however many points it has, unless it takes turns with another feeder. Past 250,000 the query searches again at its end, and fails if a forgotten one was replaced.
Where the empty feeder has no points, the query is one read as before.

On five processes, 40 writers sent readings with no feeder and then with one for 25 s. Before the fix, 826 of 963 answers of points, last readings and summaries had a reading twice. After it none of 505 did, and none failed.

| rejected | why |
|---|---|
| Always search again at the end, and retry or fail | Where readings get their feeder as a matter of course, no query would ever pass. |
| Look each later point up on the empty feeder | A copy that is there now may not have been given, and an acknowledged point would be left out for it. |
| Cut the copies' times out of the other feeders' scans | Two scans for each stretch in every query, and the feeder may be one that the meter has never had. |

**Later.** An increase by meter and a total by feeder cannot be made again in this way, and have [a fix of their own](total-has-a-replacement-and-its-copy.md).

**Test.** `TestAQueryThatOverlapsAReplacementHasTheReadingOnce`, and those of `client/sieve_test.go`.
