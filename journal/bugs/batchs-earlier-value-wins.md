# A batch's earlier value for a reading could win

**Found by** the simulator's joiners, in about one of 500 seeds with gathering: `meterlab sim --seed 4344968506 --join` at 788cbf3a.

**How it showed.** Ids were unique, and one batch had a reading under two feeders, with two values. Both feeders ended with the earlier value.

**Cause.** A writer gave such twins their last value only when it registered their meter, since that is when it learnt the rule of ids. But another writer can take a feeder's turn while a piece is on its way.
That piece is then saved without registering, and its range passes its value on to the other feeder. Gathering only made that likelier.

**Fix.** Each write looks for twins with different values before it sends anything. If it has any, it asks one of their leaders for the rule, with a piece that has no points. This replaces two other places that did part of the job.

**What it costs.** A batch of one feeder costs nothing more. Otherwise each meter's id is hashed: 37 to 49 ns a point for 5,000 scattered meters, beside 94 to 119 ns to add, sort and encode it (three runs, on busy cores).
A batch with such twins takes one more round trip, which needs no disk. With ids per feeder, that may be every batch.

**Rejected.** Remembering that ids are unique would overwrite other meters' values once they are declared per feeder. Remembering that they are not would keep this bug for a while after each declaration.
Sending the last value after all others needs no rule, but takes a second sync.

**What remained.** A leader answered from what it had applied, which could be the rule before. That is [mended](change-of-ids-overwrites-a-meter.md).

**What it brought to light.** Schedules shifted, and three stories had writes refused for a second at a time. Copying old entries forward had filled the simulator's small bound on unsynced bytes.
Those copies wait for the next write's sync, and writes were refused until there was one. A log that is past the bound is now synced at once.

**Tests.** `TestABatchsLastValueWinsThoughItsFirstIsSavedLater` fails on all 8 seeds with the earlier code, and catches the planted bug "send a reading with two values".
