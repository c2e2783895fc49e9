# Every node polled the settings four times in 3 s

**Found by** a model that traced [a load on 485 servers](loads-by-district-gave-up-in-a-large-new-cluster.md).

**How it showed.** With no query running, single servers answered 400 to 800 scans a second, and sent 2,400 to 3,000 packets, where about 3,500 fill their core. Writes failed with "the list of buckets cannot be read".
The balancer kept moving that range, and each move had all nodes dial another keeper.

**Cause.** Each node read the buckets, the first org, and the ignored tags twice, every 3 s: 650 scans a second at one range, each with a read check. In a new cluster that range is the whole directory too. Nodes that were started together asked together.

**Fix.** One scan brings all of those, a node has one copy of the tags, and each node polls at a phase of its own. That is 160 scans a second there (calculated).

**What remains.** The load on that range still grows with the cluster. A version of the settings in the tree's overview would end that, but nodes must follow a change within five seconds, and the overview has been stale for 20 s under load.

**Test.** `TestTheRulesOfLinesTakeOneScan`.
