# A later version's field moved earlier ones

**Found by** `TestNoCallFailsInARollingUpgrade`, once every range's state had fences.

**How it showed.** The test's build of a next version could not open a folder of version 7. It read the fences as a plan for presplitting.

**Cause.** The generator numbered a struct's added fields by their place in it, though the guide says that one may be declared anywhere. The test build declares its own first. Until then that test's snapshots had no added field set.

**Fix.** The generator numbers them by version, and then by place. No stored byte changes: all 32 such structs of 0.6.0 have their fields where they had them.

**Test.** That one, which failed without the fix.
