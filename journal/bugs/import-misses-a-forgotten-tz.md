# `import` missed a forgotten `--tz` in rows sorted by time

**Found by** a model testing connectors.

**How it showed.** The two passes through the autumn hour were mixed.

**Cause.** Only neighbouring rows were compared, in a guessed direction.

**Fix.** Each series is followed through that night, whichever way it runs.

**Test.** `TestNothingIsSavedAtATimeThatALaterRowOverturns`.
