# An exchange expires before its readings

**Found by** a model testing the operator's tools.

**How it shows.** An exchange lies on the empty feeder, and its readings on feeder 9, in another range. While they expired, 75 and 161 of 2,000 rows gave 27 kWh for 24, with no mark.

**Cause.** Each range steps at its own time, and the empty feeder's first. For up to a step, the reading before the exchange is still served without it.

**Fix.** From version 5, the frames of an increase's search for exchanges say how far their ranges have stepped. The sum begins at the furthest, as if all had stepped so far just then.
Only the latest version of the setting counts. Otherwise a range that had missed an `off` would hide readings that others have taken since.
We had feared that this would hide readings for good after `off`, but a range with no retention has no horizon.

**Cost.** For up to a step, an increase can leave out expired readings that a query of points still gives.

**On processes.** 333 of 66,255 rows were too high before, and none of 59,243 after.

**Still open.** If the retention is lengthened or switched off between two ranges' steps, the later step never comes, and those readings stay without their exchange.

**An attempt that failed.** From version 5, each range kept the furthest horizon that had since moved back, and sent it with those frames. An increase was estimated if its ranges told of different ones, and its margins reached before the later.
All nine kinds of increase were then marked, at 4 for 4.25. But so were six of nine for a meter with one feeder and no exchange, whose readings were written after the retention had ended.
Nothing says which meters had an exchange once it has expired. Ranges step at different times by design, so nearly every `off` would have marked all history that is loaded after it, for good.

None of these was built:

- Taking that step anyway would remove points by a setting that has been withdrawn.
- Keeping exchanges a step longer needs a new kind of deletion in the store, the record of changes and backups. Nor would it cover a new period's first step.
- Marking the step would mark the oldest bucket of every meter that has ever moved.

**Tests.** `internal/lab/sim/handon_expiry_test.go`. The first two were each seen to fail without their part of the fix. The others pin what is open, and version 4.

**Ended at version 6,** which [stores an exchange under its meter](../exchanges-by-meter.md). What was open above is now held by `internal/lab/sim/exchanges_expiry_test.go`.
