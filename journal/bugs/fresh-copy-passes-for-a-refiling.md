# A fresh copy passed for a refiling

**Found by** a model's [recorded fault runs](../checks-of-version-5.md). It came with [the check for refilings](refiled-reading-in-neither-place.md).

**How it showed.** A meter changed feeder, and sent one reading under both. A delete of its last seconds followed. A pull or a long answer that overlapped all this failed as refiled.

**Cause.** The check knew that the reading had been written and deleted meanwhile, but not whether it had also been there before. Only then was it owed.

**Fix.** Each keeper of the meter now says whether all that deletes took at that time was first written during the query. It goes by the layers that held those points, and by its latest batches.
An earlier delete of the same reading counts against it, since the ranges' marks are not noted at one moment. An answer that can be read again still is.

**What it gives up.** A new reading that is written, deleted and then sent under another feeder, all during one pull or long answer, can come under both, as at a8378ce3. Two logs cannot tell that from the order in which both are right.
Totals, and all answers with unique ids, still take it for a refiling.

**What still fails.** An older reading that is deleted under one feeder and written under another during the query is a refiling, even if nobody meant one. The fault runs' load does that now and then.
A keeper that has restarted during the query cannot tell either.

**Not taken.** Going by which entries each frame had seen would spare only some orders. Taking any reading that was written meanwhile for new would lose one that a collector had sent again.

**What it costs.** 24 bytes for each batch that a store keeps, and for each such reading a look-up and a call to each of its feeders.

**Tests.** `TestAFreshCopyThatIsDeletedIsNoRefiling`, seen to fail without it. `TestAReadingThatIsSentAgainIsNotFresh` and `TestAStoreTellsWhetherItsDeletionsTookOnlyFreshPoints` guard the other side.

**Fault runs.** At b235f2ed, `doctor` and `skip-directory` were clean, in one run each. Seeds 827101 and 827103 were run just before, at a load of 0.6, and both **failed** while the machine's time of day jumped by 13 s and 81 s.
The first had no answer that ended as refiled. The second had four pulls that did, in a stall or while nodes restarted. They have not been run at full load since.
