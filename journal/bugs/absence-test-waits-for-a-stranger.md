# A test waited for a node to miss one that it did not watch

**Found by** CI, where `TestShortAbsenceCopiesOnlyWhatWasMissed/reboot` gave up "waiting for each node to log the absence: n5 has not".

**Cause.** The test was wrong. A node logs the silence only of its partners, and with seven nodes and a few ranges, one may be no partner of the absent node.
The logs fit that: n5 logged nothing after it had joined, though its status had named the absent node. The case is rare, and was not seen again.

**Fix.** The log line only serves to excuse copies that a leader began before it noticed. The logs are now read at the end of the absence, with no wait,
and a node that has not logged it has none of its copies excused. The limits, the workload and the length of the absence are as they were. Every node's status must still name the absent one.

**Test.** The same. Its reboot passed 64 times of 64, 16 at once on ten cores.
