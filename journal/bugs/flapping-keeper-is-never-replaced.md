# A keeper that failed at every start was never replaced

**Found by.** A model testing failing disks.

**How it showed.** A node reopened its folder every 2 s and failed again. It kept its seats, the log filled, and writes stopped.

**Cause.** The balancer timed silence and ailing apart, and each began again at every flap.

**Fix.** One clock adds up the time that a seat is silent or unwell, and is cleared only by 15 s of health. A node that restarts again and again is so replaced sooner than one that restarts once.

**Test.** `TestAKeeperThatCrashesAfterEachStartIsReplaced`.
