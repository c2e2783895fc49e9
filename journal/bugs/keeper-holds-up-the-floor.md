# A live keeper could hold up the floor for ever

**Found by.** A model testing failing disks, and sweeps of the simulator.

**How it showed.** Writes stopped with a full log beside a keeper that was only slow to flush, or had no room, or had missed a split. `status` named no slow keeper.

**Cause.** Only silence and slow syncs hurried a repair. A quiet right half did not know that its left half's log was at stake.

**Fix.** Once the log is half full, a keeper that has not flushed what another has is named, and replaced after 5 s, whatever the reason. So is one that does not run, and a full one gets a stand-in. A right half is urgent until its floor has passed the split. That can cost a copy which a longer wait would have saved.

**Test.** `TestAKeeperThatFlushesTooSlowlyIsReplaced`, `TestBothWitnessesTakeOverFromAFullKeeperAndADeadOne`, `TestARightHalfDoesNotWaitForAKeeperThatMissedTheSplit`, `TestARightHalfReplacesAFullKeeperAndADeadOne`.
