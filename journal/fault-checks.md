# Checking the promises from outside

A silently incomplete answer looks like any other, so only a record of what clients sent and got can show one. The
recorder and the checker were written from the promises, the public client and the HTTP API, without reading the
replication or storage code. [The manual](../docs/internals/fault-run.md) has the rules, and [the runs](#runs) are at the end.

## One rule for every key

The checker knows nothing of the workload. Each key has the values that writes gave it, and a time from which it is due:
the end of the first call that acknowledged or returned it. Promises 2, 3 and 5 are then one comparison, and the load can
repeat, correct and move readings freely. It has its own key order and its own parser for a gap's bounds, so that it shares
no mistake with the store.

## Partitions on one machine

Peers' connections do not say who made them, so a proxy in front of each node can cut it off from everyone or no one. It
also acknowledges packets, which a dead link does not. That was rejected without being built. Each node has a network
namespace, and a firewall on the router between them drops packets. The run first enters namespaces of its own, so nothing
is left behind however it ends.

Dropping one direction of packets stops TCP both ways. A true one-way cut silences the connections that one side opens,
which works because peer messages go one way on a connection.

## Porcupine needed help

The first real history had a 12-second partition, in which about a hundred calls overlapped on each contended key. For two
keys Porcupine gave no verdict in 60 s each. Three reductions that keep the verdict (see `verify/corrections.go`) brought
the whole check of that history to 8.5 s. A test compares them with plain Porcupine on 20,000 small histories. They need
values to be unique, so contended keys are never sent the same value twice.

## An even load misses the shortcuts

The store gained four shortcuts that only a lopsided load takes. To learn whether the fault run still covered the product, we planted a bug in
each and ran `kill-one` on nine nodes, with the load as it was and with [the aimed load](../docs/internals/fault-run.md) beside it. Each cell is one run, on shared cores.

| planted bug | the even load | with the aimed load, and summaries checked |
|---|---|---|
| A write does not spoil an excerpt | 16 `missing`, 3 `unseen`, 39 `stale` | 1,657 `missing`, 897 `unseen`, 33 `stale` |
| The client drops one of a block's stored hours | **passed** | 152 `wrong-summary` |
| Every second write of a bundle is replaced by the first | **passed** | 1,905 `missing`, 6 `stale`, 16 `wrong-summary` |
| A large piece of an HTTP answer has a wrong last byte | 654 `no-service`, `inconclusive` | 1,311 `garbled`, 1,061 `no-service`, `inconclusive` |

We had guessed that the even load never made an excerpt; it made a few. It hid the loss of acknowledged writes in a bundle, since eight clients
seldom have two wide writes under way at once. An unreadable 200 counted as a failed call, so one that came only during faults would have been excused.

A summary cannot be compared with one right answer while writes overlap it. So each key gives the values that the read could have found, and
whether it was due, and a bucket's figures must lie within what those allow. About 70% of buckets have only one right answer.
A summary makes no point due, and the figures of a doubtful bucket are bounded one by one, and not together.

## Service

A cluster that refuses everything keeps all six promises. So calls must succeed whenever at most two seats of their ranges
are down. The allowances, 5 s to fail over and 15 s to recover, were set before the first run and have not changed. About
half of a run's calls are owed service. This is the only rule that the store has broken so far.

| what was seen | cause | state |
|---|---|---|
| In a bridged partition, 115 writes through six healthy gateways failed until it ended. | The leader kept its majority through the bridge, and they could not dial it. | Fixed: the lead passes to the seat that hears most others. Six more such cuts passed. |
| With three or four of nine nodes out, live nodes called each other silent for a few seconds: three times, with 1 to 51 calls failed. | Each came within 3 s of repair starting to move seats, once 89 in 2 s. Of two runs side by side, the one with repair put off had none. | Addressed in 9a1ee70. No full run since has shown it, but two of the four before did not either. |
| On ten machines, recovery from a 93-second blackout took 16 s, and 18 reads failed. | Clients ran out of file descriptors and nodes reached their limit of connections, at 100% CPU. | Eased, and not cured. At e4d2224 it took 13.8 s, and clients ran out of descriptors again. At 1d42381 it took 4.4 s, and they used 17,500 of 20,000. |
| On separate machines, 34 queries of ranges with a majority failed while other ranges had none. | Probably load shedding: see [below](#the-second-run-on-separate-machines). | Addressed in 8f9b6b4. The one run since, [the third](#the-third-run-on-separate-machines), had none. |
| About 6,180 calls failed in one minute. | The machine's load average was 280, and the recorder's own timers ran up to 1.8 s late. | Put down to the machine. |

The short test failed in the same way when pinned to two cores at a load average of 122. With priority on two cores it
passed in 74 s. It needs its cores to itself.

## A hiccup is not overload

At 1e65b8f the Go client refused three owed queries at once, as "this client is overloaded". It had lately gained a limit on all of its reads, so that
a client that falls behind can catch up.

Our first guess was that reads stuck on ranges with no majority had tripped the limit. The record showed more. As two paused nodes woke, their catching up
filled the eight cores that they shared with the recorder, which for a second began 10 to 22 of its 93 reads each 200 ms. So the client really was
behind. But the limit came on after 200 ms of that and refused 28 queries that each had 6 s, and within a second answers were prompt again. A restart of all nodes did the same, 28 times, all excused.

Since 03b57fe a query waits for room, and is refused at once only when late answers have kept the limit on for 3 s. `TestAHiccupFailsNoQuery` guards that. The same
run was then made once more. The recorder was starved in the same fault, for 0.8 s, and no query of the whole run was refused by the limit.

## Two false alarms

- A write of unknown outcome that only the final reads saw was reported as never read back. Such a point now needs no
  second read. Acknowledged points, and points seen before the last fault, still do.
- One HTTP write failed with "deadline exceeded" after 7 ms of its 6 s. The cause is Go's HTTP client handing it the
  cancellation of an earlier request on the same connection. Requests with short deadlines now have their own connections,
  and it has not recurred.

## The checker's own changes, reviewed

A change to a test can hide a bug, so each was checked afterwards, apart from its making.

| change | evidence | verdict |
|---|---|---|
| No second read for a point first seen after the last fault | In the record of seed 4, the two final reads that held the point overlapped, so neither was bound by the other. The first three runs from 5fb1c83 on pass under the old rule too. | Justified. It relaxes `inconclusive` for points that were never acknowledged, and no other rule. |
| Own connections for short deadlines | Against a bare Go server that only answers 204, 31 of 560,962 patient requests failed early with the same error on shared connections, and none of 488,671 on separate ones. | Justified, and as strict. |
| Porcupine's reductions | A separate exhaustive search agreed on 300,000 histories of up to 18 calls, 87,856 of them illegal. Four mistakes planted in `linearize` each failed the committed test. | Justified, and as strict. |
| Whole-history queries cut from 8% to 3% (72bbfcf) | No reason was recorded. They are the only queries that read all of a meter's old points while faults go on. With 8%, seed 6 passed, and checking took 96 s against 94 s. | Not as strict, and undone. The ten-machine run had 3%. |
| The simulator's late disk error (f626a5c) | The call must now begin within 3 s of the stop, and the second try comes when those are over. | Stricter. |
| The simulator's stranded reader (f626a5c) | A new client gets a live address only if no seed runs, where before it always did. In exchange a reader may start again, if all that it has heard of are away. | One new excuse, narrower than the help that it replaces. |
| The story of a replaced seat repeats its order to forget (2e0aa50) | With its fix taken out, all eight seeds fail. | As strict. |
| Half of the simulator's runs keep an excerpt of every window | No draw changed, and the other half read in the plain way. | Adds cover. |
| `TestForgetReplacesALostNodeAtOnce` loses the busiest node, and not the first | It had failed once because the first node had no seat to forget. Why it had none was inferred, and not seen. | Stricter. |
| A large run's recorder is not told of six gateways that will be destroyed | Its first rehearsal failed, with 895 `no-service` and one `inconclusive`, from calls to those six. Calls to a lost gateway were never owed, and the local run drops one too. Listing the six as down to the end would excuse more. | Justified. No request is then in flight at those six as they go. |

The exhaustive search and the bare server were throwaway programs.

## Earlier runs

These are all the full runs before 5fb1c83. A rolling restart counts as one fault. The two on one machine at 6dbf9f3 were also
`inconclusive` until the first false alarm above was removed.

| where | commit | seed | minutes | faults | writes | queries | splits; seat moves | failed `no-service` |
|---|---|---|---|---|---|---|---|---|
| One machine | 6dbf9f3 | 4 | 11 | 22 | 116,037 | 212,032 | 166; 2,383 | 7 calls in a bridged partition, since fixed; 1 fault of the recorder's own |
| One machine | 6dbf9f3 | 5 | 11 | 22 | 108,743 | 198,207 | 149; 2,312 | none |
| One machine | 912bc1d | 4 | 12 | 22 | 117,632 | 216,292 | 166; 1,998 | 6,195, nearly all in one minute when the machine's load average was 280 |
| One machine | 4a1d238 | 4 | 11 | 22 | 119,930 | 224,388 | 182; 1,842 | 51, as many seats began to move at once |
| Ten machines | 6dbf9f3 | 1 | 34 | 106 | 385,411 | 752,373 | 263; 2,445 | 18, begun 15 to 16 s after a 93-second blackout |

The one machine was a 32-core AMD EPYC shared with other work, at a load average of 25 to 280.

The ten were virtual machines of two cores, with TLS on, ranges splitting at 512 KiB, and an eleventh to record. They were
at 82% of their CPU after nine minutes and at 100% by the end. Calls carried 14.3 million points in and 125.7 million out.
492,143 calls were owed service, 8,242 writes could reach no majority, and 4,150 keys were corrected.

| fault on ten machines | times |
|---|---|
| Power loss on one, two or four | 32 |
| Power loss on all | 19 |
| Power loss on all, with two destroyed and later replaced | 1 |
| Two destroyed at once, and later replaced | 1 |
| Partition into 2 and 8, 4 and 6, 5 and 5, or five pairs | 34 |
| One-way packet loss from two | 6 |
| Pause of one or two, for 7 to 12 s | 12 |
| All disks held to 400 operations a second, through two of the power losses | 1 |

Power loss there dropped unsynced writes: a test file written just before one was lost on all eight machines that were examined.

## The second run on separate machines

It repeated the first at e4d2224, with the same machines' sizes, rates and drawn faults, but with 8% of queries for whole histories.
It kept the six promises, and failed `no-service` 34 times in 534,239 calls. Calls carried 14.9 million points in and 149.5 million out,
through 285 splits and 1,859 seat moves. 8,183 writes could reach no majority, and 4,140 keys were corrected. The servers were at 63% of
their CPU after nine minutes, and at 92% after thirty.

| fault | times |
|---|---|
| Power loss on one, two or four | 31 |
| Power loss on all | 18 |
| Power loss on all, with two silent for 93 s and then back with empty disks | 1 |
| Power loss on two, which came back with copies of their disks from 27 s before | 1 |
| Two destroyed at once. One was replaced after four minutes, and the other never. | 1 |
| Partition in two, or in five pairs | 30 |
| One-way packet loss from two; a bridged partition | 6; 1 |
| Pause of one or two, for 2 to 12 s | 12 |
| All disks held to 400 operations a second, through two of the power losses | 1 |

New machines were hard to get, so it differed from the first run:

- Nine servers carried the load from minute 17. The tenth counts as down in every later fault, and for the final read-back its name pointed to a live node.
- In the long blackout two machines were cut off and wiped, where the first run destroyed them.
- The last seven of the drawn faults were left out for time.

A test file written just before a power loss was lost on all nine.

**The 34 failures.** The verdict printed only seven, and each was refused as overload. At least 16 came 6 to 9 s into a power loss of four
nodes, and one came 2 s after a partition in halves. This cause comes from reading the code, and has not been reproduced. Scans of ranges
with no majority wait for their read checks. A node counts them as starting, so a little lag makes it shed scans of any range. A client
counts them in its window for that node, which then stays full, and it fails queries of sound ranges without sending them. So the
shedding that was added after the first run lets an outage spread.

**The long blackout passed, narrowly.** The last failed call began 13.8 s after it. After short blackouts that took up to 4.2 s, and 10 s
with slow disks. The recorder reached its limit of 20,000 files 40 s before the end, which failed 3,787 calls; about 2,000 of those files were
dials to the destroyed machine. A minute later, the seven nodes that had stayed up still had 3,000 to 4,070 connections of the 4,096 allowed.
Pacing each node's dials delays that pile-up, but a long outage still completes it.

## The third run on separate machines

It ran once, at 1d42381, and broke no rule: all 547,506 calls that were owed service got it. Since the second run, a client paces spare connections
over all nodes (73ed8f3), and one read at a time waits on a stuck range (8f9b6b4). Other changes came too, so the run does not show which one helped.
The machines' sizes, the rates, the seeds and the checker's rules were the same.

Calls carried 15.8 million points in and 165.9 million out, through 293 splits and 1,752 seat moves. 8,718 writes could reach no majority, and 4,354
keys were corrected. Servers were at about three quarters of their CPU or more after nine minutes, and at 100% in the long blackout.

| fault | times |
|---|---|
| Power loss on one, two or four | 32 |
| Power loss on all | 20 |
| Power loss on all, with two destroyed and replaced after 95 s | 1 |
| Power loss on two, which came back with copies of their disks from 27 s before | 1 |
| Two destroyed at once, and replaced after four minutes | 1 |
| Partition in two, or in five pairs | 34 |
| One-way packet loss from two; a bridged partition | 6; 1 |
| Pause of one or two, for 2 to 12 s | 13 |
| All disks held to 400 operations a second, through two of the power losses | 1 |

A test file written just before a power loss was lost on all ten. The run differed from the second in these ways:

- Easier: ten servers carried the load where the second had nine from minute 17. The four-minute loss of two machines came near the end.
- Harder: it had the seven faults that the second left out, and one more blackout after the last replacement. The long blackout destroyed its two machines.
- Each replacement was a spare machine, which took over the lost one's name at a new address.
- Faults that hit one random node mostly drew other nodes.

| | second run | third run |
|---|---|---|
| Last failed call after the long blackout, of 15 s allowed | 13.8 s | 4.4 s |
| The same after short blackouts; with slow disks | 4.2 s; 10 s | 3.4 s; 7.7 s |
| The recorder's open files, of 20,000 | all, which failed 3,787 calls | 17,500 at most, sampled every 5 s |
| Connections to each node that was up in the long blackout, of 4,096 | 3,000 to 4,070, a minute after it | 1,900 to 3,430, just after it |
| Failed calls whose error names overload, owed or not | 22,084 | 13,576 |

So neither cause is gone. Connections still pile up in a long outage, and nodes still shed queries during faults. This time the rules excused every
such refusal. One pass does not show that they always will.

## What is weak

- Seats are sampled once a second, and the rules that count them take every sample from before a fault to after the call.
  With three or more nodes down or recovering, that excuses some calls that were owed.
- Reads lock in a point from their end, not from the moment that it arrived.
- Decoding a record takes one core, twice over, and bounds the speed of the check. The answers are checked on all cores, with a lock for each series:
  a record of 103 s took 4.9 s on eight shared cores, against 21 s of CPU in turn. An earlier try with one lock for all findings was slower than none.
- The nodes and the recorder share their cores, so a burst of recovery also starves the clients.

## Overload during a recovery

Two runs of 35 minutes went side by side, on commits that differ by one rule of the balancer. The first passed on 14 cores. The second (914d76d, seed 59, 12 cores) kept the six promises, but failed `no-service` seven times within 4.5 s.
Three nodes had been killed, their seats were being replaced at 20 to 35 a second, and then they restarted. Nodes logged that they were held up, and shed scans. Six of the seven calls ended on a node's refusal or on the client's window for a node,
all with seconds left. In the seventh, a partial answer, one keeper refused and two others could not finish their read checks.

It is [the hiccup](#a-hiccup-is-not-overload) again, at two other doors: a query ends after two keepers refuse it, or at once if their windows are full. That is right for an overload that lasts, and wrong for a recovery's burst.
**It is not mended.** The likely cure is the same, to wait while the overload is young, but this one lasted longer than the 3 s that the client's own limit allows, and waiting costs the quick refusals that overload needs.
Keeping recovery and repair from taking the cores that queries need would avoid the choice.

`kill-all-forget-one` also took longer in each round of the first run, 29, 69 and 126 s, as the ranges multiplied. We did not look into it.

## Seeds that never found the tree

`TestPointsSurviveSplitsAndRestartAtNewAddresses` failed once, with a status that counted five nodes of seven. Our reading: both seeds were left without a seat, named only each other, and forgot the nodes that they had met once they joined.
They now keep those as contacts. That state came in 9 of 456 repeats of the test's first half before, and in 0 of 375 after. Seven of the 375 failed otherwise: five could not bind a port that another of the 24 copies had taken, and two had merged with such a copy's cluster.
No deterministic test guards this yet.

## Totals, clean stops and overload

The record had no total, increase or last reading. It excused SIGTERM like a crash, which covered every call of a rolling restart, and its load never passed capacity.

- **Last readings** needed no new rule. An answer says that no key comes after the one that it gives, and those absences are checked like any other.
- **Totals** have a second model, written from the manual. While the set of a series' readings is certain, a total or an increase is a weighted sum of them, so a correction in flight widens it only a little.
  A series whose first write is in doubt allows anything up to its largest value. So the recorder repeats such writes, and 85 to 90% of rows have one right answer.
- **A restart paced by `/ready`** gets no allowance.
- **Overload** excuses failed calls until 2 s after it, and nothing else. 512 closed-loop callers made only 24 recorded calls fail, so there are 2,048. They share the nodes' cores.

Each new rule fails on doctored histories. These bugs were also planted in real nodes:

| bug | broke |
|---|---|
| A reading holds for 2 intervals, not 2.5 | `wrong-total`, 284 times |
| A keeper's remembered last readings hide later files | `missing` twice, `stale` once. That is thin: few queries meet such a file. |
| No seat resumes on its peers' word | `no-service`, 86 times |
| `/ready` is 200 at once | **Nothing.** A node is back in about a second, and a call waits for 3.5 or 6. The rule finds failed calls, and not slow ones. |

They found these in the store:

| found | cause | outcome |
|---|---|---|
| 11 writes failed under `kill-three`, seed 59 | To let queries skip the directory, a meter's first write on a new feeder had to reach its old feeders' ranges. | [The skip](skipping-the-directory.md) is off by default. The same run then passed. |
| A gateway refused a query of a healthy range as busy, in `cut-in-half` | Calls that waited for stopped ranges filled its line. | Mended; `TestAPartialOutageShutsNoDoor`. |
| 10 writes failed with no fault, while three clusters shared seven cores | The balancer passed leads back and forth between starved nodes, 158 times in 25 s. | f37e9a8 keeps passing pressure out of balancing. We have not run that case again. |
| A gateway refused one query as busy, as two paused nodes woke | Probably 12 s of waiting queries that resumed together. | The door lets a passing crowd through (2b7ac6b). |

## Runs

### Looking for the cause of failed owed calls

Nine nodes on a 32-core machine. "Own" cores ran nothing else, but the disk was shared, and the host took up to 11% of them. None is left out.

| commit | run | cores | minutes | calls owed service | verdict |
|---|---|---|---|---|---|
| 079bfa4 | `--erase`, seed 2701 | shared | 16 | 323,993 | **35 `no-service`**, all of them totals over many feeders |
| 2300b4b | the same | 10, own | 16 | 387,359 | passed, but such a total took 5.6 of its 6 s |
| 819bc85 | the same | 10, own | 16 | 409,901 | passed; the slowest took 1.4 s |
| 4da2a91 | `--rounds 2`, seed 1407 | 10, own but for about ten minutes | 33 | 803,577 | **237 `no-service`** |
| before 2300b4b | the independent checker, `--disks --rounds 1`, seed 1107 | shared | 32 | 475,974 | **112 `no-service`**: 95 totals, 11 deletes and 6 writes |
| 4da2a91 | that checker, `--disks`, seed 1107 | 12, shared and with none idle | 11 | 138,644 | **57 `no-service`**: 2 totals, 23 deletes, 10 writes and 22 other queries; **3 `slow-refusal`** |
| 99808dd | that checker, seed 1107, six kinds of fault under which calls had failed | 10, own | 8 | 179,574 | no `no-service`; **1,884 `wrong-total`** |

The two slowest totals leave out overloads, faults of three nodes or more, and each fault's first 5 s.

- **Totals** were [read again for each move or delete](bugs/moves-and-deletes-stop-a-total.md), and their moved meters [waited for one another](bugs/meters-wait-behind-a-slow-one.md). Both are mended.
- **Seed 1407.** No owed call failed in the first 22 minutes, which held one `fill-disks`. 236 began in the next 190 s, when the whole test suite was due on the same cores and the median read went from 33 to 150 ms.
  37 of the 74 writes among them had been turned back for a later write to their keys. The last failure, **not mended**, was a wide increase by feeder under the second `fill-disks`, with some 650 ranges and seats moving at about ten a second.
  Ten cores are nearly full from about 250 ranges on. A profile earlier in such a run showed no one large cost.
- **Deletes, not mended.** Between its ticket and its use, a delete searches for older copies with no feeder. That takes about eight round trips, and writes wait for only a second.
  So, by our reading of the code, a delete of keys that are being written cannot finish while round trips take over about 120 ms. All 22 that failed through the Go client name that search.
- **The six writes** of the first run with seed 1107 met changes of leader, 5 to 10 s after all datagrams were cut off. We found no fault in the fall back to TCP, and three such cuts on cores of their own failed no call.
- **The wrong totals** came with 2dcc1f0, which changed the rules for holds: a run of 20 s had 22 there, and one at its parent none.
  The checker's model was out of date: it read only the old margins. With the manual's rule, two new records went from 118 and 161 wrong rows to 3 each. The first one's 3 were worked out by hand, and are the
  [open bug](bugs/slow-meter-in-a-short-total.md) with stray readings, which could explain the other 3 too. The record of the 1,884 was not kept.
  The adapted checker caught a build with no search for slow meters, and one with a horizon of seven days. One with no inherited hold passed until the load had slow meters that move.

### Since 0.1.0

Nine nodes on one machine, a 32-core AMD EPYC that was shared with other work. Most runs shared their seven cores with a sweep of the simulator, and those before seed 1405 with each other. None broke a rule of safety, and none is left out but those with planted bugs.

| commit | seed | minutes | faults | load average | writes | queries | calls owed service | verdict |
|---|---|---|---|---|---|---|---|---|
| 611c0ea | 59 | 3 | `kill-three`, five times | 33 to 64 | 47,134 | 101,932 | 85,033 | **11 `no-service`** |
| 611c0ea | 1401 | 12 | all 22 of the time | 62 to 137 | 149,080 | 307,564 | 233,686 | **11 `no-service`** |
| 56f59b9 | 1402 | 1 | 2 kinds | 62 to 92 | 13,933 | 29,994 | 35,473 | passed |
| b3b30ab | 1403 | 5 | 8 new kinds | 85 to 137 | 49,359 | 100,992 | 72,044 | passed |
| 3ac8fe5 | 1404 | 3 | 6 kinds, `--erase` | 80 to 137 | 40,940 | 88,923 | 72,431 | passed |
| e590c45 | 59 | 3 | `kill-three`, five times | 57 to 72 | 46,100 | 102,334 | 76,669 | passed |
| 3ad873b | 1405 | 8 | 12 kinds, `--erase` | 41 to 73 | 103,020 | 225,862 | 152,924 | **1 `no-service`** |
| af4977f | 1406 | 4 | 7 kinds | 33 to 53 | 52,405 | 116,699 | 88,670 | passed |
| c80817c | 1407 | 31 | all 31 kinds, until the time was up | 18 to 146 | 377,980 | 793,072 | 653,604 | **577 `no-service`, not mended** |
| 2dc4655 | 1408 | 17 | all 31 kinds, `--erase`, on 15 cores | 63 to 146 | 228,726 | 504,432 | 387,602 | **2,143 `no-service`, not mended** |
| 789a438 | 1409 | 5 | 8 kinds, `--erase`, on 8 cores | 105 to 146 | 63,731 | 134,905 | 95,787 | passed |
| f493cee | 1410 | 3 | the 5 kinds with clean stops | 21 to 35 | 43,204 | 99,876 | 72,899 | passed |

The load averages are samples, so the peaks were higher. The two long runs need repeating on a quiet machine. This is all that we know of their failures:

- **Seed 1407, about 400 queries of many feeders** ran out of their 6 s, all through the second half, when there were 250 to 550 ranges. Most were totals, and 48 were of points. Some met no fault, and about 100 fell in a minute when other tests ran on the same cores. We did not find where the time went.
- **Seed 1407, about 190 calls under `kill-two`,** within 15 s. Most name a third node that gave no answer. It logged seven times that it was held up, and the others twice in all, so the cores were not short for everyone.
- **Seed 1408:** all fell within 160 s, most under `restarts-beside-dead`. Writes found no leader for seconds. The nodes logged about 140 times that they were held up. The whole test suite was running on their cores then. Starved nodes should cost only time, so it is still a miss.

| commit | simulator's seeds | failed |
|---|---|---|
| 611c0ea | 3,000 from 31,000,000 | 0 |
| 3ac8fe5 | 3,000 from 31,100,000, `--erase` | 1: a node kept deleted points in old files past the limit. A merge's save of the manifest had met a full disk; mended in 14fe65d. |
| e590c45 | 6,000 from 31,200,000 | 1: a client's seeds were two dead nodes and an emptied one that could not find the cluster. [Now excused](changed-tests.md#the-simulators-excuses-for-service). |
| af4977f | 3,000 from 31,300,000, `--erase` | 1, of the same kind |
| c80817c | 3,000 from 31,400,000 | 0 |
| 2dc4655 | 9,551 from 31,500,000 | 0 |
| 789a438 | 9,201 from 31,700,000 | **1, not mended:** in seed 31,701,927 a write ended unknown. Its first attempt went to a paused leader, and the range had evicted the writer. The excuse for that did not apply, probably as a flood had filled a table of 100. |
| 789a438 | 3,320 from 31,800,000, `--erase` | 0 |
| 2d754b6 | 12,000 from 5,100,000 | 0 |
| 2d754b6 | 8,000 from 5,200,000, `--erase` | 0 |

### Up to 0.1.0

These runs were on one machine, with nine nodes and the aimed load. None is left out, except one of under two minutes that passed, two at an eighth of the load, and the short test.

| commit | seed | minutes | faults | cores | writes | queries | calls owed service | splits; seat moves | verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1e65b8f | 103 | 7 | 13 kinds | 8 | 86,936 | 185,107 | 140,569 | 130; 846 | **3 `no-service`**: [a client refused queries after a hiccup](#a-hiccup-is-not-overload) |
| 72318e8 | 57 | 4 | 9 kinds; stopped for that fix | 14 | 52,928 | 115,173 | 97,342 | 83; 398 | passed |
| 03b57fe | 103 | 7 | the same 13 | 8 | 86,416 | 180,599 | 134,331 | 129; 804 | passed |
| 03b57fe | 58 | 35 | all kinds, 105 | 14 | 418,446 | 886,568 | 622,428 | 698; 12,691 | passed |
| 914d76d | 59 | 35 | all kinds, 105 | 12 | 416,224 | 874,966 | 614,657 | 670; 11,946 | **7 `no-service`, not mended**: [queries refused as overload while three nodes restarted](#overload-during-a-recovery) |

These had the even load alone, and all 22 faults once. None broke a rule, and none is left out.

| commit | seed | minutes | writes | queries | calls owed service | splits; seat moves | load average |
|---|---|---|---|---|---|---|---|
| 5fb1c83 | 4 | 11 | 123,770 | 241,649 | 174,096 | 173; 1,759 | 33 to 135 |
| 5fb1c83 | 6 | 11 | 121,168 | 228,720 | 168,853 | 171; 1,575 | 30 to 161 |
| 5df1681 | 6 | 11 | 121,081 | 228,139 | 166,942 | 162; 1,560 | 33 to 161 |
| 733964e | 4 | 11 | 124,551 | 246,567 | 179,448 | 177; 1,793 | 11 to 49 |
| 08048ab | 29 | 11 | 126,092 | 244,737 | 192,268 | 175; 2,013 | 11 to 60 |
| 32fd1a7 | 41 | 11 | 122,220 | 235,122 | 176,817 | 183; 1,743 | about 40 |
| 42b044f | 43 | 11 | 124,400 | 238,571 | 178,494 | 161; 1,745 | up to about 67 |

The machine was a 32-core AMD EPYC shared with other work. Queries for a meter's whole history were 3% of the load at 5fb1c83,
and today's 8% in the rest. A kill on one machine keeps the page cache, so these runs do not test power loss.

**All runs on ten separate machines kept the six promises. The first two failed `no-service`, and the rest broke no rule.**
They had real power loss and partitions, and all but the fourth had destroyed machines or disks. [Scaling](scaling.md#the-figures-of-the-thousand) has a record from 1,000 machines.

| commit | servers | minutes | faults | writes | queries | calls owed service | of those, failed |
|---|---|---|---|---|---|---|---|
| 6dbf9f3 | 10 | 34 | 106 | 385,411 | 752,373 | 492,143 | 18 queries, begun 15 to 16 s after a 93-second blackout |
| e4d2224 | 10, and 9 from minute 17 | 35 | 102 | 400,265 | 784,909 | 534,239 | 34 queries, while three or more nodes were down or recovering. The seven examined were refused as overload. |
| 1d42381 | 10, and 8 for four minutes | 37 | 110 | 425,462 | 838,657 | 547,506 | none |
| 72318e8 | 10 | 6 | 23 | 75,550 | 164,082 | 104,313 | none |
| 03b57fe, and 914d76d from minute 9 | 10 | 19 | 57 | 233,790 | 503,439 | 303,971 | none |

At 1d42381, the last call to fail after a 95-second blackout began 4.4 s after it, of the 15 s allowed. Connections still pile up in
such an outage: one node had 3,429 of its 4,096. [The journal](#the-third-run-on-separate-machines) has the faults,
and how the runs differed.

Three of four earlier full runs on one machine also failed `no-service`. [The journal](#earlier-runs)
has those runs, their causes and the fixes.

### Two builds in one cluster

Seven nodes began on 6182583, and each ran e4d2224 from its next start: `--binary` named a script that chose between them. While
they were mixed, they went through `kill-two`, `cut-minority`, `kill-one`, `pause-leader` and `rolling-restart`. Then came `kill-all`.
Neither run broke a rule. Each took three minutes on two shared cores, at a fifth of the usual load, with ranges splitting at 64 KiB.

| clients' build | seed | writes | queries | calls owed service | splits; seat moves |
|---|---|---|---|---|---|
| 6182583 | 11 | 6,818 | 13,715 | 10,371 | 37; 119 |
| e4d2224 | 12 | 6,788 | 13,738 | 11,321 | 42; 122 |

Neither is a release, and today's build **cannot** share a cluster with them: its reports and fences differ.

### The simulator, up to 0.1.0

[The simulator](../docs/internals/simulator.md) runs seeds 1 to 150 in every test run. No seed below broke a safety check. Every failure was of service.
Each is fixed, but all runs of 100,000 except one found new failures, so rare ones probably remain. 2,500 [sieges](../docs/internals/simulator.md#stories) were clean: 1,000 at 35ff65c, and the rest on a draft before it.

| commit | seeds | failed | of those, the simulator's own fault |
|---|---|---|---|
| 3319347 | 67,642 from 3,000,000 | 2 | 1 |
| 1d42381 | 100,000 from 4,000,000 | 3 | 0 |
| 08048ab | 95,651 from 5,000,000 | 4 | 1 |
| aeb37e9 | 100,000 from 6,000,000 | 2 | 1 |
| 42b044f | 100,000 from 7,000,000 | 0 | |
| ten commits and drafts, 7d897ee to 35ff65c | 107,512 between 8,000,000 and 8,520,000 | 3 | 0 |
| 72318e8 | 16,112 from 20,000,000 | 0 | |
| 03b57fe | 64,403 from 20,000,000 | 0 | |
| 914d76d | 28,199 from 20,100,000 | 0 | |
| 102b7ab | 5,000 from 21,000,000 | 0 | |

The run at aeb37e9 had 7.6 million acknowledged writes, 7.9 million whole answers, 12.8 million counts of durable copies, 100,000 blackouts,
135,000 old or empty disks and 74,000 partitions. [The journal](replication.md#what-was-wrong) has each bug. Those that could lose
a write were all found by review and then shown in stories; no random seed found one.

It then showed one limit of service, since removed. If a seat restarts while a split is in its log but not yet committed, the right half starts out recovering on
that node, and counts as down until it has a leader or all five answer.
