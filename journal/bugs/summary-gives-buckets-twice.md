# A summary of a feeder gave some of a series' readings twice

**Found by** a model running an earlier tester's checker of the store, in one run of two. It showed again from that run's folders. The release 5a2adf5 does not have it.

**How it showed.** Two days of one series came twice, in a whole answer. Any digest of old, dense series in many files could repeat readings so.

**Cause.** A scan's piece ends between two series once a cursor has looked through its share of bytes. But a cursor gives pages with stored hours unread, and without asking.
If its share had run out in the series before, it was ended at the next page that it did read, in a series of which the piece already had runs. The next piece began that series again.

**Fix.** The reader tells the leash of every run that it passes on, and no cursor is ended in that series or before it.

**Test.** `TestAPieceThatRunsOutOfReachGivesNoRunTwice`.
