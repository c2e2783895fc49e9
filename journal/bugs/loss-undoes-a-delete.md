# An accepted loss can undo a delete (no fix exists)

**Found by** the developers, by argument.

**How it showed.** A delete is acknowledged by three seats, whose disks are then lost. The range goes on from the other two, and has the deleted points again.

**Cause.** The delete was on three disks, like any write, and those are gone.

**Why no fix exists.** Take one run with the delete and one without, in which the same three machines are lost while the other two hear nothing. The survivors hold the same bytes in both.
Removing the points would be wrong in the second run. To be safe in the first, a delete must reach a fourth disk before it is acknowledged, so it would fail with two machines of five down, where service is promised.
A record in another range only moves the limit: in a cluster of five it is on the same three disks, and a list that may be short cannot say that no delete is missing. Nor may a delete be replayed, as it would take later writes.

**The nearest thing.** Until `loss resent`, every answer from those keys is refused or partial. `loss list` and `loss resent --help` now say that deletes must be run again first, which only the manual did.
A delete by meter used to fail while the directory was marked. It now finds the meter's feeders by listing the points.
`purge` passes only when no seat is without the delete, so after that no loss can undo it.

**Test.** `TestADeleteThatOnlyLostDisksHadMustBeRunAgain`, which shows the [limit](../../docs/operating/disasters.md#limits) that remains, and `TestAnAcceptedLossUndoesNoDeleteThatWasPurged`, `TestADeleteThatALossUndoesIsNeverUnmarked`, `TestDeleteByMeterWorksWhileALossIsMarked`.
