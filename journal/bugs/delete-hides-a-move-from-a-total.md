# A total counted a meter twice if it moved and a delete followed

**Found by** a model reading the code, and then shown on a mock cluster.

**How it showed.** During a total of several feeders, a meter's readings were sent again under another feeder, and then deleted from either. The total had both. The first feeder could be the empty one or any other.

**Cause.** A total [lists its meters again](total-counts-a-meter-twice.md) after the read, to find those that moved. By then the meter was on only one feeder, or none.

**Fix.** Each frame already names its range's last delete. If that differs between the two listings, the total is read again. If it differs after a later read, the listing is of the directory, whose entries stay. So steady deletes fail no total.

**Test.** `TestMeterThatMovesAndIsDeletedDuringATotalCountsAtMostOnce`.
