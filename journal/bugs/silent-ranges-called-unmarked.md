# `loss list` called silent ranges unmarked

**Found by** a model reading the code.

**How it showed.** It said that no range is marked when no seat of a marked range answered.

**Cause.** It listed only what the nodes that answered knew.

**Fix.** If it finds no mark, it fails unless the ranges of those nodes cover all keys.

**Test.** `TestLossListDoesNotCallSilentRangesUnmarked`.
