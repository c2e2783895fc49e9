# A total that waits out a blackout is estimated

**Found by** a model checking the promises, once `promisecheck` forbade needless marks.

**How it showed.** Five totals that spanned the return of all nodes had right figures, all marked.

**Cause,** by reading. After a failed read of the declarations, a query waits only 250 ms for the next. It then waits for its points, and keeps the unsure declarations though their range is back. a8378ce3 does the same.

**Open.** No fix has been tried. Reading the declarations again while the answer is still held would do.

**Test.** `TestKnownBugAFigureThatOutlastsAnOutageIsEstimated`.
