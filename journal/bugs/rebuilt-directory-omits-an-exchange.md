# A rebuilt directory omitted an exchange's feeder

**Found by** a model testing the operator's tools.

**How it showed.** A meter's readings had got their feeder, and its exchange had stayed. After an accepted loss of the directory, its day gave 27 kWh for 24, unmarked.

**Cause.** An increase finds exchanges by the directory. That was rebuilt from a listing, which leaves out a meter that has only exchanges on a feeder. So did the look-ups that stand in for a lost directory.

**Fix.** Both also list the exchanges, which costs one more pass over the meters.

**Test.** `TestAnExchangeOutlastsALossOfTheDirectory`, seen to fail without the fix.
