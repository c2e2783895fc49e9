# A total that waits out a blackout is estimated

**Found by** a model checking the promises, once `promisecheck` forbade needless marks.

**How it showed.** Five totals that spanned the return of all nodes had right figures, all marked.

**Cause.** After a failed read of the declarations, a query waited only 250 ms for the next, or less if it joined a read that was about to fail.
It then waited for its points, and kept the unsure declarations though their range was back. a8378ce3 does the same.

**Fix.** Before it gives its first row, such an answer waits for the settings' range as for any. If the declarations can then be read, it begins anew with them (`Answer.redeclare`).
That is above the source, so it holds for answers that stream or have further steps too. Only dropping the 250 ms would have left a query that fails its read and then outlasts the blackout.

**Cost.** While only the settings' range is down, a total takes about the client's patience, 3 s by default, where it took 250 ms. The first takes twice that. The two waits leave at least a quarter of a deadline.
An answer that begins anew reads its first rows twice, and can run out of time for that.

**Test.** `TestAFigureThatOutlastsAnOutageGoesByTheDeclarations`. Its three cases failed without the fix: the range is back with the points, a second later, or slow.
One run of `promisecheck` with four faults that kill all or most nodes, and seed 827101, was then clean in 223 totals. We did not have the first run's list of faults.
