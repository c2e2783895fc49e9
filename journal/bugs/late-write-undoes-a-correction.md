# A write that was given up undid a correction

**Found by.** The project, as a stated limit. A model testing clients showed it on real nodes.

**How it showed.** With one node paused, 37 of 40 acknowledged corrections went back to the value of a write that had failed.

**Cause.** The retry table orders only the writes of one writer. Nothing ordered an abandoned call against another client's.

**Fix.** Each attempt names a committed entry that its sender had seen. A write that begins after the sender gave up lies beyond it, and the leader lets no attempt change a point written beyond it (`replica/overtaken.go`).
A table of each series' last write clears most attempts, and the last 5 s of batches decide the rest key by key. What is forgotten counts as written.

- Turning back by the table alone starves a backfill beside a live feed, and cost the simulated flood 7% of its writes.
- Turning back every time starves the writers of one key. So a second attempt counts as earlier than what it meets, and takes those values. It is still logged, or a copy of it could be saved later.
- Values taken so must not count as written anew: a third write, begun after the winner was read, would take them in turn.

**Test.** `TestAnAbandonedWriteUndoesNoCorrection` and `TestAWriteThatMeetsOthersIsNeverLostToAnEarlierOne`, each with a planted bug, and `TestWritersOfOneKeyAreAllServed`. The simulator's admin now gives writes up and corrects them.
