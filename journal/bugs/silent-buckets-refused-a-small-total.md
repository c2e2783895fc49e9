# Silent buckets got a small total refused

**Found by** a model testing [an earlier fix](quiet-meter-leaves-a-total-unmarked.md), which brought it in. No release had it.

**How it showed.** With no declared interval, a total of 4,344 rows of 10 s got 400, for having more than 250,000.

**Cause.** Each bucket of a silence had a load, which counted as a row until all meters had been added.

**Fix.** Only a silence's first and last buckets have loads, which count the silences that begin and end there. `Spec.Finish` marks the rows between.

**Rejected.** Not counting silent buckets would leave a total's memory and frames unbounded.

**Cost.** Each silence still counts as up to two rows.

**Test.** `TestSilentBucketsDoNotCountAsRowsOfATotal`.
