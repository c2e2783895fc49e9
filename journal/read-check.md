# The read check: without a leader, or Raft's ReadIndex

## The problem

A keeper must know that it is up to date before it answers, with no lease, since a 30-second pause has to be harmless. We are
judged by the slowest 1% while a machine fails, and by CPU.

## The two designs

- **ReadIndex.** The keeper asks the leader, which confirms its lead with a round of heartbeats. It is kept as
  `experiments/readindex/readindex.patch`, which applies to commit 4a1d238.
- **Leaderless.** The keeper asks two other seats where their logs end, and the other two after 2 ms.

Both start their rounds in the same waves. Three alternating runs on new seeds, on a 32-core AMD EPYC virtual machine that ran
nothing else. The first ReadIndex run of the second workload was void, as the driver's p99 lateness was 10.2 ms.

| | ReadIndex | leaderless |
|---|---|---|
| Five nodes, a meter's hour, 64 closed loops: server CPU, ms a query | 0.47, 0.50, 0.45 | 0.37, 0.32, 0.35 |
| the same, thousands of queries a second | 20.6, 19.0, 18.7 | 25.4, 29.2, 28.1 |
| Twelve nodes, 4,000 `outage` queries a second, p99 of a meter's 15 minutes, ms | 15.8, 11.0, 57.0 | 11.3, 4.9, 61.7 |
| the same in the 6 s while the busiest node is paused | 1,066, 1,117, 910 | **656**, 5.5, 9.1 |

ReadIndex costs a third more CPU, and stalls every read of a paused leader's ranges for an election. Leaderless stays.

## The run that went wrong

We had expected the leaderless check never to wait for an election in practice, as a write is undecided for only a millisecond
or two. But the busiest node leads the hottest ranges, those take writes all the time, and one run in three met an undecided entry.

The entry is nearly always on all four followers: only word of the commit is missing. So the followers now apply the leader's own
rule. An entry that a majority have synced, each while in that entry's term, is committed, whoever does the counting. A keeper whose
reads have waited takes that census at its next tick, so the stall is at most about 50 ms. It declines if the voters change in between.
The figures with it are in [the runs through a failure](earlier-figures.md#through-a-failure).

What is left: an entry that reached only one or two followers still waits for the election, if the keeper happens to ask one of them.

A query by meter made a second check, in the directory, until [ranges came to know their meters' feeders](skipping-the-directory.md).
