# Marks were lifted before their survey

**Found by** a model testing the operator's tools.

**How it showed.** After `loss resent RANGE`, a replaced value was in a whole answer. After a restore was given up, a delete by feeder brought replaced values back for good.

**Cause.** A loss can undo the drop of a replaced copy, and a restore can write one. Only the marks guard such a copy, and they were lifted before the survey that drops it.

**Fix.** `loss resent` stops any restore of those keys, orders the survey, awaits it, and only then lifts. So it now takes as long as the survey, and needs the empty feeder's ranges.

A survey cannot drop a copy whose replacement the restore had yet to write. So if a backup has copies, their feeders are loaded first. That reads those files once more.

**Wrong guess.** The first version looked for restores in all marked keys. The last range reaches beyond the points, so nodes refused that, and every accepted loss there stayed marked.

**Test.** `TestResentSurveysTheEmptyFeederBeforeItLiftsItsMark`, `TestAGivenUpRestoreKeepsItsMarksUntilItsCopiesAreDropped`.
