# A range with one copy was called healthy when its leader changed

**Found by** a model checking `status` after a salvage, in 1 of 8 simulated seeds.

**How it showed.** Only the salvaged keeper had the range's points. When it took the lead, the range was healthy until the others had reported.

**Cause.** For its first second a leader takes missing reports on trust, and it then ignored all else that it knew.

**Fix.** There is no such trust after a salvage until the floor has passed it, nor when the reports so far leave under three keepers that could be whole.

**Test.** `TestASalvagedRangeIsNotHealthyUntilItHasThreeCopies`.
