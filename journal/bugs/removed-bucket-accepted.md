# A bucket that was removed long before was accepted

**Found by** a model testing the operator's tools.

**How it showed.** 15 s after `staging` was taken off the list, a write to it got 204 during half a second of silence from the other nodes, and replaced a reading of `raw`.

**Cause.** A node read the list only when a write named a bucket, and after 250 ms fell back on the old one, whatever its age.

**Fix.** A node reads the list every 3 s, and falls back only once a recent read has really failed. Refusing whenever the list cannot be read was rejected: an outage of one range would stop every collector.
By arithmetic, 3,000 nodes make 1,000 small reads a second of the first range, and 2,000 while the first org is in force.

**Test.** `TestCacheGivesNoOldValueThatItCouldHaveReadAgain`.
