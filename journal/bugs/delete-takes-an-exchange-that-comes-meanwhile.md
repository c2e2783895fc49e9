# A delete took an exchange that came meanwhile

**Found by** a model testing [the handing on of exchanges](exchange-is-parted-from-its-readings.md).

**How it showed.** A day gave 32 or 25 kWh for 24, with no mark, after a delete by feeder had run beside another or beside a declaration.

**Cause.** Nothing tied a delete's erase to its look at exchanges. Two deletes could also each count on the other's copy, and a correction could miss a copy that was just being made.

**Fix.**

- Before it looks, a delete gets a watch from each leader. That is a ticket which only writes of exchanges void, so live readings do not. If it has lapsed at the erase, the delete looks again. This needs version 5.
- A delete writes again each copy that it counts on, which voids the other's watch. On later tries a watch holds such writes for a random time, so that one of the two gets through.
- A declaration seeks the holders again once it is stored.

A delete over HTTP already had its tickets before it looked, and needs no watch.

**Not taken.** Erasing readings first and exchanges later needs a new kind of stored deletion. One watch over all of a range's selected keys would be voided by the delete's own copies on the feeders between.

**Costs.** A delete by feeder makes one more call to each range, and waits 2 s more for one that is down. It fails if it is overtaken 16 times in a row. A declaration for a meter with other feeders reads twice.
If a delete finds a correction half stored, the step can stay estimated until that is repeated. That takes a marked copy which is stored only after the correction has sought its holders again, as in `TestKnownBugACorrectionDuringADeleteLeavesItsStepEstimated`.

**On processes.** 12 of 100 races went wrong before, and none after.

**Tests.** `TestTwoDeletesAtOnceKeepAnExchange` and `TestAnExchangeThatIsDeclaredDuringADeleteIsKept` hold a delete up at each of its calls.
They and `TestADeclarationReplacesACopyThatIsHandedOnMeanwhile` were seen to fail without their parts of the fix.

**Ended at version 6,** which [stores an exchange under its meter](../exchanges-by-meter.md). What was open above is now held by `internal/lab/sim/exchanges_delete_test.go`.
