# A total counted a meter twice if it moved and a delete followed

**Found by** a model reading the code, and then shown on a mock cluster.

**How it showed.** During a total of several feeders, a meter's readings were sent again under another feeder, and then deleted from either. The total had both. The first feeder could be the empty one or any other.

**Cause.** A total [lists its meters again](total-counts-a-meter-twice.md) after the read, to find those that moved. By then the meter was on only one feeder, or none.

**Fix.** At first the total was read again after a delete, and then went by the directory. That was slow. It now [reads only the meters that it listed](moves-and-deletes-stop-a-total.md).

**Test.** `TestMeterThatMovesAndIsDeletedDuringATotalCountsAtMostOnce`.
