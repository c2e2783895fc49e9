# Loads by district gave up in a large new cluster

**Found by** [the run on 485 servers](../the-largest-fleet.md). An earlier one on 484 had shown it too.

**How it showed.** 280 writers sent 100,000 lines each, by district, with 20 million new meters. Almost no request was saved for 50 s while the servers were 88% idle, and three of 14 loaders gave up. Most errors said "listing new meters in the directory".

**Cause.** Only scattered writes led to presplitting. A district's points lie in a few ranges, but its meters' ids are from all over, so each request needs every range of the directory.

| second | seats in the cluster | what the logs and counters of half the servers show |
|---|---|---|
| 15 | 330 | The points had split 30 times or more, and were leaving the founders. |
| 20 to 50 | 340 to 1,050 | One founder, which kept the directory and [the settings](every-node-polled-the-settings-four-times.md), had no idle time. Few requests got past it, so few points were stored, and ranges had no reason to split. |
| 65 | 4,500 | Requests were being saved. |

Entries that a timed-out request has listed stay listed. Its repeat lists them again, though, and must then look each one up, since the leader's filter knows only that the meter has some entry. That is unchanged.

**Fix.** From 67 nodes on, such a write [samples the directory alone](../presplitting.md#loads-by-district), and waits while that is cut and placed. The balancer's hold after presplitting does not follow such plans, since the points must then spread.
An error in listing now also says which gatherer was awaited.

**Cost.** Once in such a cluster's life, a load that brings over 50,000 new meters a second, or 500 for each node, waits for the placing. That took 7 s on 67 simulated machines, and 12 and 15 s in two runs on 160. HTTP writers get 503 meanwhile.

**Test.** `TestALoadByDistrictInALargeClusterSpreadsTheDirectoryFirst`. Without the samples one machine leads all of the directory, and with the hold the points' range does not split.
It shows the mechanism and not the collapse: the simulator charges nothing for handshakes or for a gatherer's work.
