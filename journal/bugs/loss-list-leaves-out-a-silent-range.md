# `loss list` gave a short list with success

**Found by** a model testing the operator's tools.

**How it showed.** With all five nodes of one marked range down, it listed the other marks and exited with 0.

**Cause.** It checked that every range had answered only if it had found no mark.

**Fix.** It always checks.

**Test.** `TestLossListWithOneMarkDoesNotLeaveOutASilentRange`.
