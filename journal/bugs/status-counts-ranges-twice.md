# `status` counts some ranges twice just after a kill

**Found by** a model testing the console.

**How it showed.** For about two seconds the console said "6 of 8 ranges" of a cluster with 6.

**Cause.** From reading: a new leader speaks for its range at once, while the dead node's last summary stands until that node is called silent. Summaries carry totals and no names, so nothing can tell the two apart.

**Fix.** A range that is counted twice leaves the seams open. While they are, a count above the last exact one is believed only when it has held for longer than a summary lives.
Bytes and rates may still be counted twice for that moment.

**Test.** `TestStatusCountsEachRangeOnceJustAfterAKill`.
