# An exchange expires before its readings

**Still open.** Found by a model testing the operator's tools.

**How it shows.** An exchange lies on the empty feeder, and its readings on feeder 9, in another range. While they expired, 75 and 161 of 2,000 rows gave 27 kWh for 24, with no mark.

**Cause.** Each range steps at its own time, and the empty feeder's first. For up to a step, the reading before the exchange is still served without it.

**Judged on paper, and not built.**

- Keeping exchanges a step longer is the true fix. But a stored deletion cannot name all channels without their exchanges, so it needs a new kind in the store and in the record of changes.
- Marking the step would mark the oldest bucket of every meter that has ever moved, since nobody knows whether an exchange was there. Past 250,000 such meters, all figures would be marked.
- Leaving out the readings before the latest of the ranges' horizons would hide some for good once the retention is switched off.

**Test.** `TestKnownBugAnExchangeExpiresBeforeItsReadings`.
