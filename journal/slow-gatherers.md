# Slow gatherers

**The problem.** A scattered batch needs every gatherer, and a range on nearly every node. So it goes at the pace of the slowest, and a node that lived was never passed over.
[On 120 servers](relay-on-120-servers.md#the-second-build-fc2efacc), 92% of the batches were sent again for 25 s beside one full gatherer. [On 485](the-largest-fleet.md), a cold start gave up 55%.

**What the 485 servers' counters show,** from second 55 on, for the half whose counters were fetched:

- The median gatherer answered in 0.4 to 0.6 s and was 30 to 45% idle, at up to 2,500 offers a second. New batches came at 400. So most of the cluster could have drained the backlog in seconds.
- In each spell of 5 s, some gatherers took 1.3 to 2.8 s on average. Some of those were full. Others were a third idle, and we infer that they waited for a leader.
- Up to six other nodes were full, nearly all of them couriers whose hosts withheld a quarter of the core or more. Those lead ranges too.

Reading then showed why the load stayed so high: a write that ran out of time in under an eighth of its spans *widened* its client's window.

## The design

A node's frames say if it is short of time, and those who call it turn to others. That costs no call. A node that neither carries nor gathers has time for its ranges again.

| who judges | for | against |
|---|---|---|
| The sender, by its shares' times | No new field | It has about one write a second to go by, and cannot tell a slow gatherer from a slow range. |
| The gatherer, which refuses | One decision for all | In an overload all would refuse, and all successors would dial their ranges. |
| The gatherer, by how long its flights are half unanswered; the courier acts | It needs no gauge. | Built first. The word came only with late answers, and says nothing of couriers. |
| **Each node, by its cores and its timers; the courier compares** | The first frame has the word, and it serves both roles. | Without couriers nobody acts on it. |
| Hedging an offer at the successor | It would save the writes that are under way. | Not built. Calls would grow with trouble, and each hedge is a doubt. |

Four smaller changes go with it:

- A write that timed out never widens the window. It narrows it if the couriers are short of time, which bounds the repeats while a range is stopped.
- After a new cluster has kept a client waiting, its window begins at four.
- A flight keeps a piece of 16 senders or more while any seat answers. They would all have called a leader that was only slow.
- A courier passes on a refusal at once, so that the next offer makes the same beat.

## What each gains

These are runs of [the model](../experiments/gathering/README.md), which now has weak hosts, a backlog, and prices for requests and stored points. I chose those to resemble the counters above, and did not fit them.
It has no door for HTTP. Cells are thousands of failed tries by seed, for 120 servers with all meters new, 25 s of backlog, a tenth of the hosts weak and a tenth stalling. Runs lasted 30 to 40 s, which cuts off only those that fall behind.

| | the window is open at first | it begins at four |
|---|---|---|
| Nobody is passed over | 15, 21 | 19, 19, 14, 17, with a third to 92% saved |
| Only gatherers are | 13, 15 | 4, 13, 7, 11, with crowded pieces kept |
| Only couriers are | 12, 16 | 13, 11, 15, 10, likewise |
| Both | 12, 17 | 3, 8, 7, 9 |
| And crowded pieces are kept | 13, 16, 18, 17 | 3, 7, 8, 9 |
| **And a time-out does not widen** | | 4, 8, 8, 8 |
| Not kept: any time-out narrows a closed window | | 4, 9, 8, 8 |
| Not kept: and a slow success does not widen | | 4, 10, 8, 10 |
| Not kept: any time-out narrows it to a quarter | 14, 18 | |

So passing over and the narrow start gain much only together. Keeping pieces and not widening show no gain here, and are kept for their reasons.

| | before | after |
|---|---|---|
| A backlog behind a presplit, four seeds: saved within 35 s | 49, 19, 37, 84% | 98% each. Two seeds were run again on the last build, with the same result. |
| Its failed tries | 20,300 to 24,500 | 5,700 to 8,600 |
| One range is stopped for 40 s, on full servers: the mean node's CPU at its end, of 40% | 22% | 16% |
| Saved by 20 s after it | 20% | **67%, and falling behind again** |
| A backlog of 30 s on servers that are all nearly full: saved within 35 s | 26% | **30%** |

The stopped range was one seed, with and without the narrowing beside short couriers, and before the two mends below.

## What failed

**Passing over does harm when all are nearly full.** Some nodes are then just over the line, and their successors just under it. The last row fell to 17%.
So frames also say when a node is merely busy, and no gatherer rests while over half are. One of three seeds of `TestAFleetOfNewMetersIsTakenInBesideSlowHosts` then still collapsed, as senders changed couriers. A courier now sends them away only while its gatherers have room.

**The window cannot cure the last row.** It is at its floor of two writes a node there, and three other rules for it changed nothing. The repeats' bodies fill the cores.

## What is open

- The writes that are with a gatherer when it slows down still wait for it. In the first design's runs, a gatherer that became four times slower cost up to 130 failed tries in its first seconds.
- A leader that is slow for other reasons holds up every batch. Only its node can give up the lead.
- Clusters of under 100 nodes have no couriers, and pass over no gatherer that lives and reaches its peers.
- Two silent nodes in a row still use up a write's time, and a dead gatherer's successor may still fall behind. Neither was tried again.
