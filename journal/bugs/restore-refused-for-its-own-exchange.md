# A restore was refused for an exchange that it brought

**Found by** a model testing [an earlier fix](restore-writes-exchanges-outside-its-holds.md), which caused it.

**How it showed.** After `delete --feeder 3`, `restore --feeder 3` was refused if an exchange after its last reading had no feeder, or if another meter had a reading with none just before that exchange.

**Cause.** The exchange widened the guard on the empty feeder, and all of that had to be empty.

**Fix.** The guard stays, but must be empty only for the feeder's own times. Beyond them, only a copy of that exchange with other readings refuses the restore.
A first try sought those with `LookUp.Find`, which sees no exchanges.

**Test.** `TestARestoreThatBringsAnExchangeIsRefusedOnlyIfItWouldReplaceACorrection`, which fails without the fix.
