# A total over feeders that reuse meter numbers exhausted memory

**Found by** a model testing limits.

**How it showed.** 1,000 feeders that each number 2,000 meters from 0 took a node past 1 GiB.

**Cause.** Every pair of a feeder and a shared id was remembered, and given a scan.

**Fix.** The total keeps only the pairs' names, [a million at a time](moves-and-deletes-stop-a-total.md), and reads each such meter by itself. That is bounded and slow: on a busy machine the case above took over a minute, with an earlier fix that made the same scans.

**Test.** `TestTotalOfMoreSharedIDsThanACensusKeeps`.
