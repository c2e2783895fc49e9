# A node whose reads hang could take no write over HTTP

**Found by** the suite: `TestADiskWhoseReadsHangGivesUpLeadership` failed, and then 6 of 48 repeats did.

**How it showed.** A write to the node with the hung disk got no answer at all, where a 204 or a 503 is promised within 3.5 s.

**Cause.** A dump of the node's goroutines showed the write waiting for a turn at the cores. Scans that were making excerpts held all the turns while they waited for the disk, since the maker's own reader had no waiter.
0.6.0 has the same code. Why the test had not met it before was not traced.

**Fix.** The maker reads through the waiter of the scan that it serves. The test then passed 30 of 30.

**Test.** `TestAnExcerptsMakerWaitsAsideForTheDisk`, which fails without the fix.
