# One large request shut all others out of a node

**Found by** a model testing the limits.

**How it showed.** While one upload of 20 MiB paused, or one list of 1.2 million meters was answered, every small request got 503. A list of 16 million lines took a node of 512 MiB to 1.1 GiB.

**Cause.** A request that was alone could take any amount, and the pool was then over its limit for everyone.

**Fix.** Small requests are judged against a quarter of their own, whatever large ones hold. A list that needs more than the whole pool gets 413 before it is parsed, so the longest list now depends on `--memory`.

**Test.** `TestOneLargeUploadLeavesRoomForSmallWrites`, `TestAListOfMetersThatNeedsMoreThanAllTheMemoryIsRefused`.
