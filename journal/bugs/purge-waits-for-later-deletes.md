# `purge --wait` does not pass beside steady deletes

**Found by** a model testing the core.

**How it showed.** It did not end in 120 s while a load kept deleting. It passed once the deletes were paused, and never passed too soon.

**Cause.** Each asking compares the nodes with every range's latest delete, and counts all files that any delete has touched.

**Tried.** Comparing the logs and stores with the deletes as of the first asking. It still did not pass in three runs of 90 s. What no range accounts for, such as a replaced file or a name in the manifest, is only reported as there or not.
Each such kind would need the time from which it dates, across restarts, and a mistake there would pass too soon. The change was dropped.

**Test.** `TestPurgeDoesNotWaitForDeletesThatComeAfterIt` is expected to fail.
