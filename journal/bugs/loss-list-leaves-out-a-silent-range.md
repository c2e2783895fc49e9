# `loss list` gave a short list with success

**Found by** a model testing the operator's tools.

**How it showed.** With all five nodes of one marked range down, it listed the other marks and exited with 0.

**Cause.** It checked that every range had answered only if it had found no mark.

**Fix.** It always checks.

**Test.** `TestLossListWithOneMarkDoesNotLeaveOutASilentRange`.

**A second case.** A model testing this fix left only one seat running, which had been down when the marks were made. The list was empty, with success. Queries of those keys fail all the same.
Now each range's leader must answer. If one does not in 10 s, the command prints what it found, says that it may be short, and exits with 1. `TestLossListDoesNotGoByASeatThatMissedTheMarks`.
