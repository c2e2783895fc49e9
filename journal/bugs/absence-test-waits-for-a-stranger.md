# A test began an absence before the cluster had spread its ranges

**Found by** CI, where `TestShortAbsenceCopiesOnlyWhatWasMissed/reboot` gave up "waiting for each node to log the absence: n5 has not".

**Cause.** The test was wrong. It took three still seconds for a balanced cluster, but a cluster is also still before its first splits, which can come after the fill has ended.
The spares then have no seat, and a node logs the silence only of its partners. We infer that CI met this, since n5 logged nothing after it had joined, and so had copied no range.
With the balancer held back for 6 s after the fill, the test failed with the same words.

**What failed.** The first fix only stopped waiting for the log line. A model that reviewed it forced the case, and it still failed: three times of three with "too little history to tell",
and once, with four ranges on three nodes, because the empty nodes were given their share. With 16 nodes it failed in one run of four, on a copy for balance by a leader that was no partner.

**Fix.** The absence begins only when there is a range for each node, each keeps one, and each shares one with the node that will go.
Every node must log the absence, as at first. The limits, the workload and the length of the absence are as they were.

**Test.** The same. With the balancer held back it passed three times of three. Both absences still fail if a leader replaces an absent keeper at once.
