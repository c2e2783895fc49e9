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

**The attempt.** From 67 nodes on, such a write [sampled the directory alone](../presplitting.md#loads-by-district), and waited while that was cut and placed. That took 7 s on 67 simulated machines, and 12 and 15 s in two runs on 160.
The simulator showed the mechanism and not the collapse, since it charges nothing for handshakes or for a gatherer's work.
[On 240 servers](../the-largest-fleet.md#loads-by-district) it made the load slower, and loaders gave up only with it. So it was taken out, and is kept as [a patch](../../experiments/gathering/directory.patch).

**Open.** The founder's polls of the settings are mended, and an error in listing says which gatherer was awaited. No loader of 14 gave up on 240 servers.
[On 485 all 14 did, three times in a row](../the-largest-fleet.md#all-14-loaders-gave-up-three-times), behind three full keepers of the directory. So the patch is worth another run at that size.
