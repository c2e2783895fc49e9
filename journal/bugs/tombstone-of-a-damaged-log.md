# A tombstone in a damaged log passed for a sound disk

**Found by.** A model reviewing the code.

**How it showed.** Shown only in the simulator.

**Cause.** A survey never took a tombstone for a lost disk, though damage can take a log back to one from a later seat. Its cleared span was not saved either, so the next start vouched for right halves again.

**Fix.** The cleared span is saved, and a tombstone with none reports itself as suspect.

**Test.** `TestATombstoneInADamagedLogCountsAsALostDisk`.
