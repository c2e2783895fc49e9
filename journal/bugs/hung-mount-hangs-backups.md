# One node's hung mount hung every backup

**Found by** a model testing the operator's tools.

**How it showed.** `backup --timeout 5s` neither ended nor printed anything.

**Cause.** A node says that it is working whether or not its task moves, and calls to a folder had no limit.

**Fix.** They have the limit that calls to S3 have, and a task's look at the place has 10 s. While a call is overdue, others to that folder fail at once, so threads do not pile up.

**Test.** `TestAHungFolderFailsItsCalls`.
