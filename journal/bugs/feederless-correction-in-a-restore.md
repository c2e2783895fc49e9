# A correction with no feeder stayed beside the restored reading

**Found by** a model reading the code.

**How it showed.** It got 204 during a restore, and the meter then had two values at that time.

**Cause.** The look-up of its feeder passed over the restore's marks, and found none.

**Fix.** The look-up fails on a restore's mark for that meter and time. For one made just before the claim, the restore also holds those meters under the empty feeder. Without `--overwrite` it is refused if they have points there.

**Test.** `TestARestoreRefusesWhatItWouldUndoAndLetsTheRestGoOn`, `TestARestoreOfAFeederReplacesNoReadingThatHasNone`.
