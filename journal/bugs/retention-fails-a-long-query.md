# A step of retention failed a long query at its end

**Found by** a model reading [an earlier fix](total-has-a-replacement-and-its-copy.md), and then shown on five processes.

**How it showed.** A site had a retention of 200 s, 12,000 meters with no feeder, and one that had also named a feeder. An increase of `all` over the last hour gave all its rows and then failed, four times in four.
An export with more such series than it can remember failed likewise.

**Cause.** Such a query is unsure if a delete may have hidden that a copy was replaced while it ran. It took each step of retention for a delete of every meter.

**Fix.** A step can hide only a reading from before its horizon that was written during the query. A store now knows how far back its recent writes reached.
The query notes each range's index before it looks its copies up. After a step, it is unsure only if one of them has since taken so old a point.

**Rejected.** Passing over retention altogether would give a reading twice if it is sent again just before it expires.

**Cost.** One more small listing of the query's ranges, and another after a step. A store knows its writes only from one flush to the next, so an old point that came just before the query counts too.

**Test.** `TestAStepOfRetentionFailsNoLongQuery`, `TestAStepOfRetentionHidesNoReplacement`, and those of `internal/storage/store/backdated_test.go`.

**What remains.** A model testing this fix found that such an increase still fails if nodes restart cleanly while it runs and a step falls in it, four times in four, though no old point was written.
A reopened store takes all its flushed writes for ones of any age, and they reach past the query's index. It came too late for a fix to be tried. `TestARestartMakesNoCurrentWritePassForAnOldOne` is expected to fail.
One restart is enough (five times in five). So is a split of a named feeder's range (five in six), since a new branch counts as backdated; that has no test.
