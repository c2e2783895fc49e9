# Declaring the same ids again failed writes

**Found by** a model reviewing [the order of such changes](change-of-ids-overwrites-a-meter.md).

**How it showed.** A batch had one reading under two feeders, and overlapped `declare ids unique` in a cluster that had those already. It ended as unknown.

**Cause.** Such a write compares the rule's version before and after, and every declaration raises that.

**Fix.** A range keeps the version that last changed the ids, and gives writers that. It costs one field of version 5.

**Test.** `TestDeclaringTheSameIDsAgainFailsNoWrite`, seen to fail without the fix.
