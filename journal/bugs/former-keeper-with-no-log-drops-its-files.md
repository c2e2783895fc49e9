# A former keeper that had lost its log deleted the last copy

**Found by** a model testing accepted losses, in 7 of 8 runs, and 5 of 6 at be2dbd4. It takes four damaged disks, and the keys are marked.

**Cause,** from the code. The log records the epoch in which a store was fed. Without that record, `openStore` cannot tell that the store has no entry which the loss wrote off, and drops it.

**Fixed** by [the rule of three copies](../three-copies.md): the manifest records that epoch too, and a doubtful store is set aside. `TestAFormerKeeperThatLostOnlyItsLogSuppliesTheHistory`.
