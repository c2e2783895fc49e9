# A partition that heals is sometimes taken for a stopped process

**Found by** a test, in one run of the CI.

**How it showed.** `TestMeshRecoversSoonAfterAPartition` failed 1 of 40 repeats, and so it did at 5a2adf5.

**Cause.** Unknown. A reset as the partition heals would do it.

**Fix.** Not tried.

**Test.** That test, which is unchanged.
