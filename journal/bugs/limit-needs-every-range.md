# A few rows needed every range

**Found by** a model testing the [check for refilings](refiled-reading-in-neither-place.md).

**How it showed.** `LIMIT 1` waited 3 s for a dead range that came after its row. With under a MiB before that range, it then failed.

**Cause.** A read of several feeders first hears from all their ranges, and then holds back a MiB.

**Fix.** A plan can say how many rows are enough. Up to some hundreds of points or names are first sought with no check. The answer is then read, and checked, from only the feeders that they reach.
A listing's limit does the same. It had also skipped the closing check, and no longer does.

**Rejected.** Waiting less at first would have the check go by all the deletes that a slow range remembers, and so fail sound answers.

**What it costs.** Those rows are read twice. A `LIMIT` after a filter on values still waits.

**Tests.** Those of `client/enough_test.go`, all seen to fail without it.
