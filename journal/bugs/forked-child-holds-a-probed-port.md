# A port that had been found free was held by a forked child

**Found by** repeating the command line's tests, four at once on busy cores. In one run of 16, a node of `TestRecipesRunAsWritten` ended with `bind: address already in use`.

**Cause.** A port was tried by listening on it and closing it again. A child that another test forked in that moment had a copy of the listener until it ran its program,
and a node that started meanwhile could not listen. `localcluster` and `testport` both did so. We forced this, and infer that it is what that run met.

**Fix.** Both try a port through `internal/base/loopback`, which lets nothing fork meanwhile.
Two processes may still draw the same ports for a local cluster at the same moment, as a port looks free until its node listens.

**Test.** `TestAReservedPortIsFreeThoughOtherTestsStartPrograms` failed 20 times of 20 without the fix, and passed 120 of 120 with it.
