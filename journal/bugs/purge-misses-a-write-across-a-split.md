# `purge` passed five logs that held deleted readings

**Found by.** A model testing storage.

**How it showed.** With no fault, `purge` exited with 0 while a deleted value was in every log.

**Cause.** A write that is proposed just after a split stays in the left half's log, and is sent again to the right half. A later delete reaches only the right half.

**Fix.** Every seat notes such an entry when it applies it. The leader checkpoints, the log is expunged when the entry is dropped, and `purge` reports it until then. Holding writes back during a split would not cover a new leader.

**Test.** `TestAPurgeReachesAWriteThatCrossedASplit`.
