# A restore revived an exchange on a feeder that the directory lacked

**Found by** a model testing [an earlier fix](restore-writes-exchanges-outside-its-holds.md).

**How it showed.** With unique ids, a new cluster got feeder 6 and then feeder 3. During the second restore, exchanges were corrected and withdrawn on feeder 6. It wrote the old ones on feeder 3.

**Cause.** A declaration seeks an exchange's copies by the directory, and passed over the restore's mark there.

**Fix.** It heeds that mark if ids are unique or the exchange has no feeder, as a reading with no feeder does.

**Cost.** Those declarations are refused among the held meters and times until the restore ends.

**Test.** `TestAnExchangeIsNotChangedWhileARestoreHasYetToBringItsMeter`, which fails without the fix.
