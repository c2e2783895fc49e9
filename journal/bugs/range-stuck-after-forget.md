# A range stayed down after `node forget`

**Found by** a model checking a record of clients' requests, once, at 4e56569.

**How it showed.** Two nodes were paused, all were killed, and those two were forgotten. One range waited for them for the five minutes that were left, while `status` said that it was electing a leader.

**Cause.** An order went only to the seats that existed, and named only the seats that they knew. A node that lags learns of further splits and moves as it catches up, which is after the order.
The simulator showed it in 11 of 200 seeds. A running seat spoke for the range, and was told why others were refused, but not whom they awaited.

**Fix.** The order also goes by name to every node. For a minute, or until that node is heard from, any survey that waits for it in vain takes the order. A recovering seat tells the others whom it awaits.
The [permanent order](old-order-to-forget.md) would not have helped, as a lagging node would lack that too.

**Test.** `TestOneOrderToForgetEndsABlackout`, which then passed 600 seeds, and `TestStatusNamesTheNodeThatOtherSeatsStillAwait`.
