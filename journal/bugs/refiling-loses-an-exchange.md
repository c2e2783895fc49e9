# Refiling lost an exchange

**Found by** a model testing the core.

**How it showed.** Ids were undeclared. A meter's readings were sent under a second named feeder, and deleted under the first. After each act its increase was 15 for 12, with no mark, and the delete took the exchange for good.

**Causes.** An increase by meter took a feeder's exchanges only with a reading that counted, and all of the higher feeder's gave way. And a delete handed nothing on between named feeders, whose meters may be namesakes.

**Fix.** The increase takes them with any reading. A delete compares the readings next to the exchange with those of the id's other named feeders. One that has the same gets a copy. If it has only one of two, the copy marks its step.

**Not taken.** Marking that step on every feeder of the id would mark all namesakes at each exchange.

**Cost.** More reads, which are [shared](delete-of-many-exchanges-fails.md), for deleted exchanges whose ids are on another named feeder. The delete needs that feeder, as it did.

**Still open.** Until the delete, the new feeder's own increase lacks the exchange, as a namesake's must. A query does not compare values across feeders, nor does a restore.
Nor does a correction or withdrawal that runs during the delete reach a copy that has been made. Readings that are refiled with other values pass for a namesake's.

The delete's second look takes that copy for one that was declared there. On processes, 8 of 30 corrections and 23 of 30 withdrawals that were aimed at a delete were undone, and none with unique ids.

**An attempt that failed.** The search of an increase read exchanges on all its ids' named feeders, and ran the delete's comparison for each. That gave the new feeder its 12. But:

- A feeder's increase then reads every namesake's feeder, even if no exchange has ever been declared. With one id on 50 other feeders it made 50 scans of those, where it had made none. Where meters are numbered within each feeder, it would need every range.
- `TestAnExchangeThatMayBeANamesakesMarksItsStep` failed. Its namesake has the same values, and got an estimated 11.5 for its measured 15.

Nothing was built for the restore, the other values or the races.

**Tests.** `TestAMetersIncreaseHasItsExchangeWhileItsReadingsAreOnTwoFeeders` and `TestWithUndeclaredIDsAnExchangeFollowsRefiledReadingsAndSparesANamesake`, both seen to fail without the fix.
`TestKnownBugANewFeederLacksTheExchangeUntilTheOldOneIsDeleted` pins the increase. `tests/refiled_exchanges_test.go` pins the restore and the other values, which give 32 for 24, and are right with unique ids.
`internal/lab/sim/handon_corrections_test.go` pins the races.

**Ended at version 6,** which [stores an exchange under its meter](../exchanges-by-meter.md). What was open above is now held by `TestANewFeederMarksTheExchangeUntilTheOldOneIsDeleted` and `tests/refiled_exchanges_test.go`.
