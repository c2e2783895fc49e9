# Files from before an accepted loss passed for purged

**Found by** a model testing the operator's tools, and one looking for other indexes that outlive their epoch.

**How it showed.** `purge --wait` succeeded while machines that had returned after a loss still held deleted values.

**Cause.** Their stores had indexes above the delete's, from the history that was written off. For the same reason they were not dropped until the new log had caught up.

**Fix.** A store from before the fork that a delete follows is listed as holding it. It is dropped once the range's floor has passed the fork.

**Test.** `TestFilesFromBeforeALossDoNotPassForPurged`.
