# Settings that a loss took read as never made

**Found by** two models, testing recovery and the operator's tools.

**How it showed.** After the first range lost its keepers, `retention` said `off` while the ranges went on removing points, and the buckets took the first name again.

**Cause.** Settings were read past the mark of a loss, and their mark went with the directory's.

**Fix.** Marked settings cannot be read. The command writes back what any node last read and the latest retention that any range holds, and then lifts their mark alone.
If every range of points is marked too, a later `off` may be lost everywhere, so the retention becomes unknown and removes nothing. If no node remembers the buckets, the log's list stands, which may be an earlier one; with none, no first name is taken.
The cost: a node that starts between the loss and its mending refuses HTTP writes, and in a cluster of five the retention must be set again after each loss. [A later fix](missed-range-revives-an-old-retention.md) believes no period at all.

**Test.** `TestLostSettingsNeverPassForUnset`, `TestNodesBringBackTheBucketsThatALossTook`, `TestARangeThatLostNothingBringsBackARetentionThatIsOff`.
