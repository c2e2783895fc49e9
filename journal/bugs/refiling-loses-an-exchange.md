# Refiling lost an exchange

**Found by** a model testing the core.

**How it showed.** Ids were undeclared. A meter's readings were sent under a second named feeder, and deleted under the first. After each act its increase was 15 for 12, with no mark, and the delete took the exchange for good.

**Causes.** An increase by meter took a feeder's exchanges only with a reading that counted, and all of the higher feeder's gave way. And a delete handed nothing on between named feeders, whose meters may be namesakes.

**Fix.** The increase takes them with any reading. A delete compares the readings next to the exchange with those of the id's other named feeders. One that has the same gets a copy. If it has only one of two, the copy marks its step.

**Not taken.** Marking that step on every feeder of the id would mark all namesakes at each exchange.

**Cost.** Three more reads for each deleted exchange whose id is on another named feeder. The delete needs that feeder, as it did.

**Still open.** Until the delete, the new feeder's own increase lacks the exchange, as a namesake's must. A query does not compare values across feeders, nor does a restore.
Nor does a correction or withdrawal that runs during the delete reach a copy that has been made. Readings that are refiled with other values pass for a namesake's.

**Tests.** `TestAMetersIncreaseHasItsExchangeWhileItsReadingsAreOnTwoFeeders` and `TestWithUndeclaredIDsAnExchangeFollowsRefiledReadingsAndSparesANamesake`, both seen to fail without the fix.
`TestKnownBugANewFeederLacksTheExchangeUntilTheOldOneIsDeleted` pins the increase.
