# Writes stop when the log fills before a third keeper is whole

**Found by.** The simulator.

**How it showed.** With at most two seats down, writes get "the log is full".

**Cause.** The log above the floor is bounded at 512 MiB, and the floor needs three whole keepers.

**Fix.** [A keeper that holds up the floor](keeper-holds-up-the-floor.md) is now replaced at half of that, but the copy may take longer than the other half lasts. So while a keeper is away or copying, the log now grows as long as every live seat's disk has room for twice as much in each of its seats.
It still ends at 8 GiB, or a quarter of the range, since an entry takes 16 bytes of memory and a start reads the whole log.

**Test.** `TestWritesGoOnWhileAThirdKeeperIsCopied`, and `TestALogThatLacksAKeeperStopsGrowingBeforeADiskIsFull`.
