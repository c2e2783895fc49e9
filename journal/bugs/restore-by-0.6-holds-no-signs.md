# A restore that 0.6.0 began undid later loads and deletes

**Found by** a model testing the fixes to restores, on real processes. It was a regression, and never released.

**How it showed.** With such a restore unfinished, `meters load` and `delete --meter` exited with 0. Its repeat brought back the earlier value, and the erased meter's attributes.

**Cause.** [An earlier fix](restore-undoes-exchanges.md) had those read the restore's signs alone, and the marks of 0.6.0 have none. Answers with attributes, and backups, missed it too.

**Fix.** Before version 7, the one function that reads a sign takes any mark in the directory for it. It reads the times on either side of the entries' time, and so gets no rows.
`upgrade finish` refuses while there is such a mark, so none outlasts version 6.

Listing every feeder, as 0.6.0 did, would again have let any range's outage fail a load. Doing without the refusal would have had every such read ask the whole directory for good.

**Cost.** At version 6 only: two more small reads, which need every range of the directory, and a restore that brings no attributes holds them all the same.
Still missed are a restore whose readings all have time 0, and one that 0.6.0 begins in the moment between `finish` looking and raising the version.

**Test.** `TestARestoreThatRelease6BeganHoldsAttributesAndExchanges`.
