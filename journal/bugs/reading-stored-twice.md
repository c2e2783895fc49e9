# A reading sent with no feeder and then with one came twice

**Found by** the project's own review, and shown by a model testing the Go client and queries.

**How it showed.** The meter's answer had both values at one time.

**Cause.** A point that names a feeder is not looked up, and only summaries let it win.

**First fix.** Every answer by meter dropped the empty feeder's copy. It still showed by feeder, and came back by meter once the named feeder's was deleted.

**Fix.** Removing the copy when it is replaced would put a read before every ordinary write, and give write tokens a way to delete. So readers and deletes do the work (`client/replaced.go`).
They list the empty feeder's meters, look up those that are on another feeder too, and find the stretches of replaced points. A query leaves those keys out of its scans, so keepers' summaries need no change.
A delete removes them first, under tickets, and after a second look, since a new reading may lie between two of them.

- The first version looked once, before the delete began. In a recorded run a delete stalled through a blackout, a replacement arrived meanwhile, and the older value came back. Now it also looks after each range's ticket.
- Removing the copies between an HTTP delete's ticket and its use outlasted the hold on writes, and 3 of 396 deletes failed. They now go before the ticket.
- A delete cannot tell whether there are copies while the empty feeder's range is down, so it refuses. It used to go on with the other ranges.

**Later.** Queries and backups that overlapped a delete [still gave the copy](delete-uncovers-replaced-copy.md).

**Test.** `TestReadingSentWithAndWithoutAFeederIsOne`, `TestReplacedReadingLeavesTheEmptyFeeder`, and those of `client/replaced_test.go`.
