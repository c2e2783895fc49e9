# A scan that selected nothing held its core

**Found by** a model testing crashes and hangs, beside [the long list of channels](many-channels-could-not-be-answered.md).

**How it showed.** One piece passed over a whole range, so the scan could not yield, answer or be cancelled.

**Cause.** A piece ended only by the bytes that it held. Cursors pass over other channels, other times and deleted points by themselves.

**Fix.** Each cursor has a share of 8 MiB to look through for a piece, and then ends between two series. The piece ends at the least of those, perhaps empty, and the next opens the cursors there.
Making an excerpt, which reads only a recent window, has no such bound.

**Test.** `TestAScanThatPassesOverEverythingEndsItsPieces`. The store's random tests now run with bounds from one byte up.
