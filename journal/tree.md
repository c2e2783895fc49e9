# The tree: links, summaries and status

All figures are simulated by `meterlab tree`, with the product's tree and search,
unless marked as measured. Current results are in [docs/internals/tree.md](../docs/internals/tree.md).
Runs named here used seed 1 and 20 ranges a machine.

## One table a machine

Ranges never merge, and their starts and levels never change. So a range's links
are a function of any set of routes that contains them, and knowledge only grows.
A machine keeps one ordered table, and one function reads links from it. That
function also says whom to wake when a route arrives, what to answer an announcer,
and what survives a sweep. There is no split or join protocol to get out of order:
a seat that learns of a split late just finds its table short, and asks. A property
test compares the function with the definition, on whole and on sparse tables.

The nearest known range is the wrong next hop. Most of a machine's table is small
clusters of leaves around its own seats, and a leaf far from the key can only walk
sideways. `Locate` names the lowest range whose subtree is *sure* to hold the key,
which is why entries of the top carry the end of their subtree.

## Summaries by machine, not by range

The plain design has each leader report to its parent's leader and watch its
neighbours. That is constant in the cluster's size, but the constant is large, and
every peer is a connection. It also has no place for machines with no seat, which
are most of a young cluster. Peers other than partners, mean (most):

| machines | each range reports, every beat | one uplink a machine, all peers met in 30 s |
|---|---|---|
| 100 | 34 (58) | 9 (30) |
| 1,000 | 71 (197) | 13 (39) |
| 3,000 | 75 (254) | 13 (53) |

The left column is counted from the layout and was not run as a protocol. In the
right column about two peers are steady; the rest are single refreshes.

The price is that no one pings a range, so one with five dead seats would just
vanish from the sum. Hence the seams: each range adds a hash of its end and
subtracts one of its start, in 32 buckets. A tiling cancels. A lasting remainder
wakes only the ranges with a bound in that bucket. Because ranges never vanish,
the last count with closed seams says how many are missing.

## What broke

| symptom | cause | change |
|---|---|---|
| A dead root took 22 s to show in status at 100 machines, and 27 s at 300. | Machines beat out of step, so each hop cost half a beat each way, and the summit had to wait as long before it believed a gap. | Replies go down at once, and reports are timed to arrive just before the uplink's. With a fan-in of 12 instead of 8: 12 s and 10 s, at the same message rate. |
| With 5% loss, links were still wrong after 60 s. | News for fellow seats was sent once. I had assumed the slow refresh would do. | Shares are confirmed, and only a speaker's acknowledgement counts. |
| Status on 20 machines took up to 4.4 s after the root's five died. | Orphans took the first machine that would have them, and formed chains. | They ask many, and take the highest. |
| Status showed 21 nodes of 18 for a moment. | A machine that changes uplink is counted twice, or not at all, for a beat. | The summit waits for a new count to hold. This adds about 0.6 s to every change of `nodes`. |
| 8 of 10,000 searches under a dead high range failed at 3,000 machines; the longest took 148 hops. | Some parents have over 100 children. Walking them three a hop ran past the client's limit of 48. | Express links on one range in four, and no going back to a higher range from a seat that knows there is none between. No failures, and 27 hops at most. Tables grew by about 9%. |
| After a partition, links were wrong for over 60 s at 1,000 and 3,000 machines. | A seat that spoke for its range in the minority acknowledged a new neighbour. Its leader never heard. Small tests missed it, because their refresh comes round sooner. | Such a seat hands its links to the leader. `TestSplitsOnBothSidesOfAPartition` fails without that. |
| At 3,000 machines, with a tree of height 7, status took 38 s to settle after churn, and did not within 60 s after the root died or after a partition. | See the next section. | |

## A depth limit that did harm

A machine keeps its uplink for as long as it will do, so chains can grow. A machine
that finds itself too deep looks for a new place. I set that limit tight, twice.
Sending climbers to the summit gave one machine 108 peers in 30 s at 400 idle machines. And
under a tall tree of ranges some machines are deep by nature: they moved every 30 s
for ever, each time unsettling the counts. Since a wave crosses any depth in about a
beat, depth is cheap, and the limit is now 4 + log2 N.

## Two tests that were wrong

One asked for 99% of 500 warm searches in one hop while 3 of 100 machines were
rebooted or replaced. It got 98.8%. Each of the six misses began with a call to a
machine that was off or had given up the seat, which the client had yet to learn. The
same run now requires that every miss is of that kind and costs one hop, and a
second test asks for 99% of 10,000.

The other expected searches to fail when no tree message is delivered. They did
not: on 40 machines, a client finds any range by following what seats know from
their own splits. It now takes the range's seats away instead.

## Still weak

- Handing over a machine's 100 seats costs 2,000 to 4,000 small messages. That does
  not grow with the cluster, but they reach about 1,200 of 3,000 machines.
- Parents are not balanced, by design. A range with 150 children has 150 links.
- In the fastest growth a new client's p99 is 14 hops at 1,000 splits a second, and 17 at 3,300.
- Warm searches take one hop 99% of the time only just: 98.96% to 99.31% over the runs
  at 3,000 machines, and 98.97% at 10,000. That is with a day's churn in 10,000 searches.
- At 10,000 machines the partition fix has been run with up to 50,000 ranges, not with 200,000.
- The model of consensus is simple: elections take 1.5 s, messages 1 ms, and no
  machine is slow.
