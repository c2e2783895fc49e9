# A clean stop was not vouched for after a checkpoint

**Found by.** A model testing the core.

**How it showed.** A range stayed down when a rebooted node came back beside two keepers that had run all along. `status` named no machine.

**Cause.** A holder refused once its log was trimmed past the farewell, in case a rejoin was hidden. But it remembers any rejoin that it has applied itself.

**Fix.** It refuses only if it has had those entries as a snapshot. A range that is electing names its silent seats.

**Test.** `TestACleanStopIsVouchedForAfterTheLogIsTrimmed`.
