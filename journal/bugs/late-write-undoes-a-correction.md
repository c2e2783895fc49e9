# A write that was given up undid a correction

**Found by.** The project, as a stated limit. A model testing clients showed it on real nodes.

**How it showed.** With one node paused, 37 of 40 acknowledged corrections went back to the value of a write that had failed.

**Cause.** The retry table orders only the writes of one writer. Nothing ordered an abandoned call against another client's.

**Fix.** Each attempt names a committed entry that its sender had seen. A write that begins after the sender gave up lies beyond it, and the leader lets no attempt change a point written beyond it (`replica/overtaken.go`).
A table of each series' last write clears most attempts, and the last 5 s of batches decide the rest key by key. What is forgotten counts as written.

- Turning back by the table alone starves a backfill beside a live feed, and cost the simulated flood 7% of its writes.
- Turning back every time starves the writers of one key. So a second attempt counts as earlier than what it meets, and takes those values. It is still logged, or a copy of it could be saved later.
- The first version took the values of any write beyond what it had seen, and **lost a correction** (`sim --erase`, seed 1060): the abandoned write landed between the correction's two attempts.
  Now it gives way only to a write whose sender had seen an entry from after it began.
- Values taken so do not count as written anew, or a third write could take them in turn.

In two pairs of 6 s runs of `meterlab bench --saturate` on a crowded machine, writes fell from 503 and 549 batches a second to 432 and 485, and points for each CPU-second by 16%. The builds also differed by other fixes.

**Test.** `TestAnAbandonedWriteUndoesNoCorrection` and `TestACorrectionTakesNoValueFromAnAbandonedWrite`, each with a planted bug, and `TestWritersOfOneKeyAreAllServed`. The simulator's admin now gives writes up and corrects them.
