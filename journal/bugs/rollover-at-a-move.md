# A rollover at a move was lost, or the stay counted twice

**Found by** a model testing the Go client and queries.

**How it showed.** 24 kWh came as 23, or as 36 if the meter returned.

**Cause.** The step between feeders had a rule of its own, which allowed no fall.

**Fix.** A meter's readings on all its feeders go through one register.

**Test.** `TestIncreaseIsWhatWasUsedWhateverBefallsTheMeter`.
