# Node moved trusts an old backup

**Found by** a review of the documented limits. On an old backup, the command lost later writes with no mark.

**Cause.** With no flag, a copy counted as current.

**Fix.** It needs `--current` or `--old`, which costs scripts one flag.

**What remains.** A false `--current` is caught only by partners that have seen a [later state](../odometers.md) of the disk.

**Test.** `TestUpNamesTheCommandsForACopiedFolder`.
