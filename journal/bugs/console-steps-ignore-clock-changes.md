# The console misjudged which steps were unfinished when the clocks changed

**Found by** a model reading the code.

**How it showed.** In a browser test, a day of 25 hours counted as finished an hour early, and a whole day of 23 as unfinished. Weeks, and steps of several hours, did the same.

**Cause.** A step was taken to end a fixed time after it began, but buckets follow the local clock.

**Fix.** The page's clock says where a bucket ends, by the node's rule.

**Test.** `TestBrowserEndsAStepByTheLocalClock`.
