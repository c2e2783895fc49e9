# A restore brings an exchange that was corrected

**Found by** a model testing [an earlier fix](restore-writes-exchanges-outside-its-holds.md).

**How it showed.** With unique ids, an exchange on feeder 60 was corrected after the backup. `restore --feeder 3` was not refused, and left the old values on feeder 3.

**Cause.** `requireOneValue` passes over the exchanges that are handed on, and its look-up, `LookUp.Find`, sees no exchanges at all.

**Open.** No fix was tried, for lack of time. `requireSameExchanges` could compare the joined named feeders too, and withdrawals.

**Test.** `TestKnownBugARestoreBringsAnExchangeThatHasSinceBeenCorrected`.

**Ended at version 6,** which [stores an exchange under its meter](../exchanges-by-meter.md). What was open above is now held by `TestARestoreLeavesAnExchangeThatHasSinceBeenCorrected`.
