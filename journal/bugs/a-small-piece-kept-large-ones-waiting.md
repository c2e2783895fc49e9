# A small piece kept large ones waiting for a whole keeper

**Found by** a model that traced [the failed fault runs with couriers](a-node-that-was-cut-off-went-on-gathering.md).

**How it showed.** Scattered writes timed out for the whole of a bridged cut, and their failures narrowed the gateway's window, so that others were refused. Flights were told for seconds that a leader "is about to open to gathered points, or to pass the lead to a whole keeper".

**Cause.** The seat that bridges a cut takes the lead, even if it is a witness. Such a leader cannot compare adds. It puts off a piece of over 16 series for a second, once, and then sends them back.
But each smaller piece ended that second's account, as if the cause had passed, so each large piece began a new one.

**Fix.** Only time renews the wait: five seconds with no such large piece.

**Cost.** A range that closes to many meters twice within five seconds sends them back at once the second time.

**What remains.** A point in doubt cannot be settled while that witness leads, so its write times out. A first piece that goes to the old leader, across the cut, is enough for that.

**Test.** `TestSmallPiecesKeepNoLargeOneWaitingForAWholeKeeper`.
