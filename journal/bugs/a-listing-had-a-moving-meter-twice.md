# A listing had a moving meter twice

**Found by** a model reading the manual against the promises. Another showed it on real processes.

**How it showed.** While readings were sent again with a feeder, 54 of 1,302 listings had some meters under that feeder and under the empty one. The manual allowed it, and the test of every plan counted any number of names as one.

**Cause.** Such a reading is stored under its feeder first, and dropped from the empty one when the debt is paid. Other reads wait for that, and listings did not.
A listing by meter could also read the empty feeder before the drop, and the other after it.

**Fix.** A listing that takes in the empty feeder and another waits for debts, so its closing check sees the drop. One by meter that finds both kinds of name reads them again, until two reads agree.
The admin's own listings still wait for nothing, since they mend a loss that may keep debts from being paid.

**Tests.** `TestAListingHasAMeterOnceWhileItsMoveIsUnfinished` fails without either part. `TestEveryPlanHasItsReadingsOnceWithAMoveBeforeAnyScan` now counts names.

**Cost.** Such a listing fails while a debt in its feeders cannot be paid, as a query of them does. A meter that really is under both takes one more round of scans.
