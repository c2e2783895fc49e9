# A test of restores could hang

**Found by** a run of the simulator's tests of attributes on busy cores, which made no progress for four minutes.

**Cause.** `TestNoChangeOfAttributesIsAcknowledgedThatARestoreWouldUndo` deletes a meter from a restore's `Progress`, which runs under the lock of the crew's board. A machine that began late waited for that lock.
Virtual time does not advance while a goroutine waits for a `sync.Mutex`, so the delete never got its answer. On a real clock nothing hangs.

**Fix.** The lock is a channel, which the virtual clock knows to be a wait. Calling `Progress` outside the lock would have let further tasks begin while it runs.

**Test.** `TestProgressMayWaitOnVirtualTime`, which hangs without the fix.
