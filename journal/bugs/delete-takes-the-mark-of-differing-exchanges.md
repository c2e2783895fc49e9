# A delete takes the mark of two differing exchanges

**Found by** a model testing the fixes to deletes by feeder.

**How it shows.** Feeders 20 and 10 have different readings for one exchange, and ids are then declared unique. The increase is 11.5, estimated.
Feeder 10 has the later and right copy, which would give 12. After `delete --feeder 10`, the increase is 11.75 with no mark. It needs no fault.
[The guide](../../docs/guide/declarations.md) promises that a step that was estimated stays so.

**Cause.** `Parting.Due` in `internal/caller/settle/exchanges.go` leaves a feeder's own copy as it is, so that a delete does not overwrite what was declared there. Nothing then records the doubt.

**Still open.** No fix was tried, for lack of time. One must keep both the mark and that copy, which `TestADeleteLeavesAnotherFeedersExchangeAsItIs` demands.

**Test.** `TestKnownBugADeleteOfOneOfTwoDifferingExchangesTakesTheMark` is expected to fail.

**Ended at version 6,** which [stores an exchange under its meter](../exchanges-by-meter.md). What was open above is now held by `TestADeleteOfOneOfTwoDifferingExchangesLeavesTheMark`.
