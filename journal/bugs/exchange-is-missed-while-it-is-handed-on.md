# An exchange was missed while it was handed on

**Found by** a model testing [an earlier fix](exchange-is-parted-from-its-readings.md).

**How it showed.** Beside a run of deletes by feeder, 27 of 249 listings lacked an exchange that was stored all along. A withdrawal could be acknowledged and leave a copy. By the code, an increase could miss one that moved during both of its reads.

**Cause.** A read passed the new feeder before the copy, and the old one after the delete. A withdrawal wrote only to the feeders that it had seen a copy on.

**Fix.** All these readers now share one read. It takes the empty feeder first, asks at its end what was deleted and written meanwhile, and reads those meters again by meter, which follows them.
An increase makes that read only if its first pass has met a deletion that was news to the client. A withdrawal ends by deleting the exchange's keys on the meter's other joined feeders, which also voids a copy that is on its way.

**A wrong guess.** We took it that only a delete moves an exchange. Naming its feeder does too, so a reader who finds only its withdrawal from the empty feeder now looks again. `TestAnExchangeIsFoundThoughItIsGivenItsFeederMeanwhile`.

**Not taken.** Treating it as a refiling, and reading the whole answer again, would fail beside any run of deletes.
Storing the withdrawal on every feeder would make each a holder of the next declaration. A second look by the withdrawal would miss a copy that lands after it.

**What it costs.** A listing or declaration of several feeders makes two more calls for each range, or each feeder that it names. A listing of over 65,536 exchanges streams, and so fails if one may have moved.
A new client's increase of all makes a second pass and those two calls if the cluster has had a delete. A client that knows of all deletes makes fewer reads than before.
Withdrawing a moved meter's exchange shows as a delete in the admin log. None of this was timed.

**Tests.** `TestAnExchangeIsFoundThoughItIsHandedOnBeforeEachRead`, `TestAListingFindsAnExchangeThatIsHandedOnMeanwhile` and `TestAWithdrawalBesideADeleteLeavesNoCopy`, all seen to fail without it.
