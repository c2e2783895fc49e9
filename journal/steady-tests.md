# Steady tests

## The problem

Tests failed now and then on a shared machine, and each failure had been put down to starvation without being reproduced. The whole suite took 768 s on 32 cores.

## The rolling upgrade

`TestNoCallFailsInARollingUpgrade` had failed 8 of 52 repeats. Its cluster and load use about one core when they can have it, and a profile of that is flat: 40% is system calls.
So we took away cores and the disk's speed separately. For the disk, the folders were in memory, and every sync slept.

| conditions | runs that passed | median read of a feeder | median small write | median wide write to a contended key |
|---|---|---|---|---|
| Three at once on four shared cores | 12 of 12 | 0.01 s | 0.03 s | 0.15 s |
| The same later, with their builds. The last three met the whole suite. | 7 of 9 | | | |
| Three at once on two cores, beside the whole suite | 0 of 6 | 0.11 s | 0.45 s | 1.8 s |
| Syncs of 100 ms | 1 of 1 | under 0.01 s | 0.36 s | 1.3 s |
| Syncs of 250 ms | 0 of 1, with 447 calls | | 0.93 s | 4.6 s |
| Syncs of 250 ms, **with no fault at all** | 0 of 1, with 42 calls in 23 s | | | |

The medians on four cores and on two are from three runs each.

The calls that fail are those with the most steps in a row. Of 430 on two cores, 384 were wide writes, and 7 of the 8 reads were totals or increases.
A small write takes about three syncs. A wide one takes the slowest of its ranges, and goes again if it has new meters or is turned back.
They run out of their 3.5 or 6 s with no upgrade under way, and in the runs where the cores came back, waits were normal within some 6 s.

So the test needs a core and syncs of about 0.1 s or less.
One thing is unexplained: a wide write that meets no contended key took 6.5 syncs of 100 ms, but 12 of 250 ms. The gatherers' beat may be taking a slow disk for load.

### A keeper raced against itself

We had concluded that there was no bug. Then 1 of 21 more runs failed with cores to spare. One query waited 3 s, and its error named one keeper, which was behind with the log.
That node was stopping, had just been made a keeper, and kept losing touch with the leader. The range split just after the query began.

A leg forgot whom it had asked whenever the route changed. So its second call went to the keeper with the best order again, and the other two were never asked.
A model of that gives the same error at the same 3 s. It also showed that a keeper which fails after the patience is over left no time for the others.
A leg now remembers its open calls, and gives the others a third of the patience (`TestAKeeperThatFailsSlowlyLeavesTimeForTheOthers`). Then 21 of 21 runs passed, seven at once on nine cores.
The bug had shown in one run of some 45, so that alone proves little.

A draft instead asked last any keeper that had been slow to refuse. We dropped it because the model did not need it, and learnt too late that it had mended the simulator's seed 6442451059.
A node now says that it is stopping, and gets no seat, copy or lead. A move that has already begun is given up (`TestANodeThatIsStoppingIsGivenNoSeat`).

A third cause came later: [stopping a node could kill the recorder's SQL parser](bugs/stopping-a-node-killed-the-sql-parser.md).

## The slow piece

`TestAPieceThatIsSlowToSendIsSentOnce` failed 8 of 8 under the race detector on busy cores. Its model has one lock, and held that for 1 to 2 s while it stored 100,000 points, so it answered no probe.
Every extra copy was sent inside that time. The test now runs the real client and transport over pipes on virtual time, and passed 30 of 30 there. It still fails if heavy pieces get no longer wait, or no probe is sent.

Virtual time also showed that an answer in the same instant as its probe was not counted.

## Queries that timed out under the race detector

Two tests of `client` once failed with "no answer", which was put down to [slow keepers](bugs/query-gives-up-on-slow-keepers.md). It came again after that fix, in `TestAnIncreaseUsesMoreExchangesThanFitACall`.
The cause is the same lock. The model makes all of a scan's frames under it, so one long scan silenced all five nodes, and the client's repeats then queued behind it.
On busy cores, calls of the tests of long groups waited up to 12 s. No other test's waited 2.3 s.

The model now answers a Hello without the lock, as a busy node would. That alone was not enough: with six runs on one core, the repeats still used up a query's 30 s in 3 of 3.
So those three tests run on virtual time. Two of them then took 15 s each there, where they had taken up to 187, and passed 6 of 6.

## A peer behind two refusals

`TestConnectionLimitSparesPeers` failed once in 111 runs under the race detector on busy cores: its peer's one message never came. Some 7,000 more runs did not show that again.
With a limit of three there is room for two more connections, and the test had just had two refused. A node answers those before it closes them.
Closing them 20 ms late gave the same failure in 3 of 3 runs. The test now waits until they are closed, and passed 3 of 3 so. The limit is still full when its peer calls.

## Tests that wait for a split

`TestBackupHoldsEveryPointThroughKillsSplitsAndMoves` once saw no split in 90 s, while other work had stalled the disk. Its writers wait for each answer, and a range needed some 220 writes to reach its size.
Syncs of 250 ms gave the same failure, and failed two more such tests. Their writers now send more after a slow write, as collectors do.
We first guessed that ranges had been left with no leader, since few were repaired. Only last copies are repaired at once.

## The test that heated its node

`TestAPauseWaitsForACopyAndStandsThoughTheWaitIsCutShort` once waited 90 s for a new node's second copy. The first was not stuck: it had 133 KB to go at 1 KiB a second. But after two seconds the node got no seat of any kind.

A machine at 1.5 times the mean load was not topped up, and the mean counts as 0.05 cores at least. The test read that node's `/metrics` in a loop, and the node used 0.075 cores, which is just on the line.
With that rule logged, it turned down 52 moves to the node in 15 s. A real node that a monitor watched would have stayed as empty.

| option | verdict |
|---|---|
| Poll less often | It hides the bug. |
| Call a machine hot only above a fifth of its cores | It would also drop the rule for real hot spots on large machines. |
| The same, unless its seats' counted work is above the mean load | Chosen. `TestAJoinerThatIsBeingWatchedTakesItsShare` failed before, and the first test is unchanged. |

## The suite's time

Each stage ended with one process on an idle machine, and the three fault runs went one after another.

| change | gain on 32 cores, in one run |
|---|---|
| The fault runs go side by side | The last stage went from 210 to 104 s. |
| A stage starts beside the last process of the one before | The first three went from 525 to about 430 s, with 37 more tests. |

The whole took 573 s.

## Ten passes in a row

`.ci/run` passed ten times in a row: six at d46c6303, and one each at 9bbe7a14, b25f45da, 8ea03208 and 928d0417. Each took 642 to 844 s.
Other work filled the same cores during all of them, at a lower priority, and kept its files in memory.

That is no proof for a starved machine. Run below such work, with nodes frozen for up to 7 s, eight process tests failed. And `TestAFloodOverHTTPIsServedAtCapacity` added rounds until it passed, which has [since ended](restored-checks.md).

## Three paths, tried by hand

These were on real processes.

| path | tried | found |
|---|---|---|
| A returning machine's offered files | Missed corrections; a rotten value in each file; a file cut short or gone; a delete, a retention, a split or refiling while it was away; a delete as the offer was taken | Every answer matched a plain map, also with the other keepers killed. Four of the nine offers were taken, and `purge --wait` ended each time. |
| The log's reserves | A full tmpfs that something kept filling, under writes, with nine single kills and three blackouts; reserves of zeros, garbage or an old log, or cut short | Nothing was lost, and reads went on. A restart costs a node about one reserve, and large writes in flight up to two. |
| Refusals by first bytes | 2,500 connections with pipelined, chunked and split requests; 22,326 were refused so | No answer went to the wrong request, and no such write was saved. Reading the code showed that all tokens given as `p=` counted as one sender, which is mended. |

We also suspected that the body of a pipelined request could pass for a request. A test showed that it cannot.

## Three tests that failed on slower machines

| test | how it was reproduced | cause | fix |
|---|---|---|---|
| `TestHotRangeIsSplitAndSpread` | Nodes built with `-race`, on four cores beside four busy loops: it failed after 97 s | A keeper used 0.36 cores where an idle node used 0.14, but counted 0.018. At `workPrice`'s cap of 2, that is under 0.3 of the mean of 0.23, so no range was ever hot. | A keeper's own reads are also priced by what its machine uses beyond the range's idlest one, up to 16 times the count. Pricing writes so too split a flooded range further, and failed `TestAnOverloadedRangeKeepsItsLeaderAndSpreads`. |
| `TestScrubFindsACorruptBlockBeforeAQueryDoes` | Eight at once on four cores: 2 of 16 failed with "a query came first" | A new leader of the first range reads a setting, which counted in `meterline_points_read_total`. | Settings no longer count there. |
| `TestAFloodOverHTTPIsServedAtCapacity` | By reading: its 900 connections are all new | Each earned 1,000 prompt refusals, which its sender spent in a tight loop. | Only a connection that comes while refusals are held earns any. |

All three were the product's faults, and the tests are unchanged. Busy loops alone did not reproduce the first: they take time from the nodes, and do not make their work dearer.

The simulator had also drifted into the `processes` stage, by importing `net` for its pipes. There it ran as one process for 13 minutes, and took the cores from the real nodes.

`TestBalancerOnProcesses/join` then failed once in 21 runs: one of seven nodes stayed at half the mean for three minutes. In slow runs, the ranges that it could take were whole feeders of 0.44 of the mean, whose move gained about as much as its friction.
Such a feeder was cut only for a keeper that stayed over 1.27 of the mean, and these were at 1.13. It is now also cut for a partner that stays under 0.65.

## A test that failed at one time of day

`TestOutageWithASwitch` called an increase of 5.533 kWh wrong, and wanted 5.28. The benchmark's readings are a function of the time, so each run has other data.
The first guess was a fault of the new stays, or of the backlog. But the generator gave the store's figure to 15 digits once each step was shared over its time: one meter was silent from 07:00:21 to 07:15:51.
The checker booked that whole step in its closing bucket, and its tolerance of 3% hid that in feeders of a thousand meters.

The checker now shares steps as the manual says, also those that reach out of the window. A figure is within 3% of that of all readings sent, or between that and the figure of those that were owed.
Allowing both margins at once was tried first, and a review found it weaker than before.

The test's 40 meters also made only one feeder, so none could switch. That case stays as `TestOutageOfALoneFeeder`, and the old name has two feeders and 15 switched meters.
Both passed at 276 random times over 23 days. In the last 120, the worst of 36,885 figures was 1% from the checker's.

## The client's tests, all on virtual time

Four of six submissions were refused, each for a test that had just passed. The last was `TestAWritesTimeoutCountsFromItsLastProgress`, under the race detector on a machine half as fast: one of its ten rounds took over 3 s.
The sections above mended four tests of `client` one by one, for the same cause. But every test that uses the model has the client's 3 s of patience and its repeats, so all 270 were open to it.

| option | verdict |
|---|---|
| A longer patience for each | The client still repeats slow calls, which many tests count. And those that wait for a failure would take longer. |
| The stage of deadlines | They would run in series, and not under the race detector. |
| Pipes and `testing/synctest` for all | Chosen. Three tests of TLS stay on sockets: two with five minutes of patience, and one among the deadlines. |

Six failed at first, and two changes together mended them. `onVirtualTime` moves the clock on from the year 2000 before the test reads it, and a call takes 100 µs, so that an answer is later than its question.
With the renewal of a write's deadline taken out, the test above fails. With the waits of `forget` taken out, three others do.

To look for more, we froze each test process for up to half a second, on average four times a second of its running, on two cores that were full:

| packages | result |
|---|---|
| `httpapi`, `admission`, `vfs`, `objects` and `auth`, three times each; `cli`, `server` and `backup`, once | All passed. `wal` was stopped for time; its tests have no upper bound. |
| `transport` with `-race`, six at once on one core, and frozen three quarters of the time | Six tests failed, and the runs were stopped before their end. |

Two of the six are mended. `TestStalledClientHoldsUpNoHandlerAndLittleMemory` failed in every run: it needs 2.7 s of a core under the race detector, and there now has a quarter of its calls. `TestServerEnforcesTheDeadlineByItself` counted its 2 s from before it dialled.
The other four met the transport's own timers, or their 20 s of patience, at about a twenty-fifth of a core. They are unchanged. The tests on real processes were only read: their upper bounds on time are all in the last stage.

**Cores.** Tests that watch no clock now run under `nice`, and the linter too. So the race stage's hogs take no core from the real nodes beside them, and the second stage can start when eight processes of the first are left, and not one.
By the log of a run of 1,106 s, that is about 140 s sooner. That is an estimate. The next whole run passed in 1,265 s, but had 24 cores and not 32, so it does not show the gain.
The slow tests of arithmetic stay under the race detector. They are not single-threaded, since each answer passes the client's goroutines and the transport, and the stage ends before the tests on processes do.
