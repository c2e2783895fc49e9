# A line that turned ambiguous made a write take effect twice

**Found by** the outside checker's gateway load, as `flicker`, in one run of three.

**How it showed.** A point was read, deleted, and back 0.7 s later, while its one HTTP write was still running.

**Cause.** The body had a line with no feeder, whose reading came to be on two feeders after the other lines were saved. The gateway answered any ambiguous line by sending the whole text again without it, as a new write.
That is right only if nothing has been saved.

**Fix.** A write that turns ambiguous half-way saves its other points itself, and says so. The gateway then only names the lines.

**Test.** `TestAWriteThatTurnsAmbiguousHalfWaySavesAllItsOtherPointsOnce`, `TestATurnThatIsSavedButForAnAmbiguousLineDoesNotGoAgain`.
