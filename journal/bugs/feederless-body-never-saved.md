# A large body of readings with no feeder was never saved

**Found by** a model testing writes.

**How it showed.** An idle cluster answered 503 every time to a body of 2.7 MB, with 100,000 late readings of meters that had each moved once. The same lines were saved in bodies of 5,000.

**Cause.** The gateway cut a body into turns by memory alone. A point with no feeder takes three look-ups and a shut-out, so a full turn of them outlasted its 3.5 s.

**Fix.** A turn also ends after 5,000 points with no feeder. The time of a turn is unchanged, and a body still stops when a turn ends late or its sender hangs up, so a write that was held up gains nothing.

**Test.** `TestPointsWithNoFeederGoInSmallTurnsThatEachHaveTheirOwnTime`, `TestATurnThatGoesAgainForAnAmbiguousLineTakesInNoOthers`.

**Second fix.** A look-up costs a scan for each reading and each feeder of its id, and a turn counted only readings. A tester's 5,000 were never saved on four cores once each id had been on 12 feeders.
The client now counts those pairs as it reads the directory, and refuses a turn of over 10,000 before it has done anything else. The gateway halves the turn, and doubles it again after each that is saved.
Halving after a timeout was rejected: a cluster that is down would then hold the 503 back for many turns.

**Test.** `TestPointsWithNoFeederThatAreDearToLookUpAreSaved`, `TestABatchIsRefusedWholeForTooManyLookUps`.
