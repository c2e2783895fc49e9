# Overload

These limiters were replaced by [one flow control](flow-control.md).

## How we knew

Every queue had a bound, and we took that for protection. Then five one-thread nodes that could serve about 6,000 `daily` queries a
second were offered 12,000. Nothing died, but the median query waited 9 to 14 s, nearly half failed, and so did 46 of 75 writes.
The bounds were on memory: 2,048 scans a node, and 4,096 calls waiting in each client for each node. That is seconds of work. Hedges
and retries then added to it, and writes stood in the same line.

A fault run on ten machines showed the same from another side. After a 93-second blackout, piled-up calls each opened a TLS
connection, clients ran out of files, and the handshakes delayed recovery.

## Options

Only the last was built. The others failed on paper, each on a case that must not be refused.

| signal | why not |
|---|---|
| A small fixed bound on scans | A hundred slow readers, or one range in an election, would fill it and shut out healthy ranges. |
| A bound in the client | It does nothing about three thousand gateways. |
| The time that a read check takes | It also rises when a peer fails, which is when refusing is worst. |
| The wait for a core, from the end of the read check until the scan's goroutine runs | Chosen. Only lack of CPU raises it. |

A node sheds when that wait has been over 4 ms for half a second, and then only scans beyond 32 a core that await their checks.
Writes are never shed for it. A query that has read nothing yet ends after two keepers refuse it; one that has begun goes on, so that
work already done is not thrown away. After a burst of 64, a client opens at most 40 connections a second to a node.

## Result

Single runs on a shared machine, the first two on different commits and under different background load:

| offered, queries a second | served | median wait | writes failed | write p99 |
|---|---|---|---|---|
| 12,000, before | about 5,800, late | 9 s and more | 46 of 75 | endless |
| 10,000, after | 7,100 | 18 to 29 ms | 0 of 80 | 108 ms |
| 5,000, after | 5,000 | 3 to 5 ms | 0 of 80 | 64 ms |

## It was not enough

That result stopped short of twice the capacity. Eight nodes, each confined to a core, served 12,800 `daily` queries a second. Offered 18,000, the p99 was 8 s, and at 24,000 writes
failed. There were five causes. The third and the last showed first in a model of queues in the router's tests.

| cause | remedy |
|---|---|
| A refusal costs a node nearly what a small scan does, and the excess queued in the client for a connection, ahead of writes. | The client keeps a window of silent scans for each node that has refused. A query that does not fit ends before anything is sent. |
| "A query that has begun goes on" covered nearly all, since a directory scan or one of many ranges got through. | Begun now means that the caller has been given a point. |
| A keeper that refused was asked last for a second, which idled a third of the range. | Overload no longer counts for that. With windows alone the model served 56% of its capacity; with this, 97%. |
| A queue in the client is invisible to the node, which then never refuses. | Answers that take over 100 ms for half a second, with 64 scans behind them, narrow the window too. |
| After 200 ms every scan was hedged whatever the budget, up to eight times. | Not if its node is answering and has a long queue. |

We had rejected a bound in the client because it does nothing about three thousand gateways. That is so, and the node still sheds. But the node alone does nothing about one busy gateway.
A fixed bound would refuse short bursts that succeed today, so a window exists only after evidence, and ends a second after it last turned a query away.

The node's bound of 32 waiting scans a core may also have left it idle (5.4 to 6.5 of 8 cores in use), since read checks wait on peers that are just as busy. It is now 192 while the mean
wait for a core is under 6 ms, and 6.7 to 7.2 cores were in use. Other changes lie between those two runs.

| eight one-core nodes, `daily`, offered a second | 8,000 | 12,000 | 16,000 | 24,000 | 32,000 |
|---|---|---|---|---|---|
| before (268f1bc; 11,000 and 14,000 in place of 12,000 and 16,000): served | all | 10,400 | 11,800 | void | void |
| p99 of those, ms | 39 | 67 | 77 | 11,900 | 9,500 |
| with windows (04b2c1a, which also has cheaper small scans): served | 7,600 | 11,800 | 14,700 | 16,800 | 17,100 |
| p99 of those, ms | 73 | 45 | 50 | 50 | 45 |
| p99 to a refusal, ms | 53 | 23 | 30 | 18 | 22 |

One run each, on a virtual machine whose host took back 4% of its time. No write failed with windows, and the slowest took 60 ms.

## Under the outage mix

Past capacity, the count served under `outage` had swung between 11,400 and 17,300 a second. The work done does not swing like that. In a run without [excerpts](excerpts.md), offered 16,000 to 40,000,
eight nodes used 7.0 to 7.1 cores and served 3,500 to 3,900 feeder queries a second, while the count of all went from 14,000 to 18,100. The difference is meter queries, which cost little and get through or not
by which nodes their two scans need. With excerpts the same cluster served 36,000, and the driver was the limit.

So these runs have eight nodes [slowed four times](../docs/internals/benchmarking.md#a-hot-feeder), and steps of 10 s (d5d02b2, one for each of seeds 1 to 3):

| offered, thousands a second | 10 | 14 | 18 | 28 | 36 |
|---|---|---|---|---|---|
| served, seed 1 | 6.6 | 8.6 | 9.3 | 9.0 | 10.2 |
| seed 2 | 8.8 | 11.4 | 12.8 | 13.5 | 13.8 |
| seed 3 | 8.2 | 9.8 | 10.1 | 9.9 | 9.8 |
| worst p99 to a refusal, ms | 8.4 | 5.0 | 6.3 | 5.9 | 9.0 |
| slowest write, ms; none failed | 151 | 118 | 102 | 97 | 98 |

```sh
experiments/hot-feeder/run.sh /tmp/hot/slow --nodes 8 --meters 100000 --long-meters 10 --mix outage --clients 8 --check-share 0.01 \
  --drain --settle 6s --warmup 5s --rates 1000,1400,1800,2800,3600 --duration 50s --seed 1
```

At the step nearest twice each run's peak, 91, 98 and 100% of that peak was served. Seed 1's next step served 88%. Single seconds still vary, from 6,700 to 12,100 in its last two steps, and we have not found why.
Refusals also begin early: at 10,000 offered, 12 to 34% were refused with 6.4 to 7.3 of 8 cores in use.

## A client that is itself behind

Windows are for one node each. When the client's own core or link is full, every node looks slow and none has a long queue, so no window opened and every scan was raced after 200 ms.
In a model with 80 nodes and a link offered twice what it carries, no query at all was prompt after four seconds. Two remedies were built at the same time. One more window, for
all nodes, is commit 8010bcf. The other, which stayed, goes by searches and brief scans, and also lengthens the wait before a hedge. It missed a client that reads only
feeders, which makes neither; such a client now goes by its other scans. The best wait ever seen is subtracted, or a client 300 ms away would limit itself.

## What is left

- Refusals begin before the cores are full: 4% at 8,000 above, in a step that the host disturbed.
- Under overload the queries served are the cheaper ones, since a wide query needs room in more windows. So the count served overstates capacity. We first took half of it as
  "half of capacity" for the fault runs, and that load was itself an overload.
- The client's limit on itself has not been run against the [pile-up](hot-feeder.md#making-the-measurement-fair) that the driver met at 80,000 queries a second.

Later runs are among the [earlier figures](earlier-figures.md#overload).
