# A node that was out of quota did not call itself full

**Found by.** The project, by argument.

**How it showed.** Its log stalled, and `status` blamed a slow disk.

**Cause.** A quota does not show in the free space. The ballast was also made again regardless, and its stump took the last room.

**Fix.** A write that meets a quota makes the node full, until twice the ballast can be written. A stump is removed. A full copy-on-write file system was not tried.

**Test.** `TestANodeThatIsOutOfQuotaCallsItselfFull`.
