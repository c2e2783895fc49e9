# Writes stop when the log fills before a third keeper is whole

**Found by.** The simulator.

**How it showed.** With at most two seats down, writes get "the log is full".

**Cause.** The log above the floor is bounded at 512 MiB, and the floor needs three whole keepers.

**Fix.** Open. [A keeper that holds up the floor](keeper-holds-up-the-floor.md) is now replaced at half of that, but the copy may take longer than the other half lasts. The log could grow while a majority has room, at 16 bytes of memory an entry and a longer start. That was not tried.

**Test.** `TestWritesGoOnWhileAThirdKeeperIsCopied`, expected to fail.
