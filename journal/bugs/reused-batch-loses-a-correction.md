# A batch that was used again lost a correction

**Found by** a model testing the Go client.

**How it showed.** Ids were unique. A collector kept its `Batch` after a refused write, and added a correction under another feeder. The next write succeeded, and both feeders had the earlier value.

**Cause.** A write changed its caller's batch in two ways. It sorted the points, so the next one could share the key of an early one, and pass for as early. And it gave twins their last value, which was wrong if the batch was then written under another rule of ids. We found the second by reading.

**Fix.** A batch goes back to the order of adding before it is added to, or its points with no feeder are placed. Twins get their values in a copy.

**Cost.** Two more sorts for a batch that is used again, and a copy of one that has twins.

**Test.** `TestABatchThatIsWrittenAgainKeepsItsOrderAndValues`. Each half was seen to fail without its fix.
