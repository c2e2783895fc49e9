# A given-up write undid a correction that had outlasted a loss of majority

**Found by** a model testing the core against every promise.

**How it showed.** A write's packets to the leader were delayed, and its sender gave up. A correction was sent as three followers were paused for about 1.2 s, and was then acknowledged and read back.
The late write arrived, and the old value returned: 7 of 7 times over HTTP, and 4 of 4 with `meterline write`.

**Cause.** A leader that has no majority tells its writers that the outcome is unknown. It also dropped its record of their entries. If the majority came back before it resigned, those entries committed
without joining the batches that late writes are compared with. Until they committed, neither writes nor a delete's ticket waited for them.

**Fix.** The leader answers the writers, and keeps a copy of each proposal until it is applied or the lead is lost.

**Test.** `TestAnAbandonedWriteUndoesNoCorrectionThatOutlastedALossOfMajority`. On processes, 4 of 4 corrections were undone before the fix, and none of 8 after it.
