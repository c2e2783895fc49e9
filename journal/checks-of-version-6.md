# Checks of version 6

[The last checks](#the-last-checks) are at the end. A model that wrote none of the store made the first runs, on two to four cores of a machine whose load was between 30 and 200.
**No run lost a reading or gave a wrong figure. Many failed calls that were owed service.**

## Bills in the fault run

Version 6 adds `covered`, `--valid`, exchanges under their meter and pinned answers. The recorded runs reached none of that: they had no declared ids, no exchanges, and increases only of meters that never move.
So `meterlab check` gained [`--billing`](../docs/internals/fault-run.md#bills).

| option | |
|---|---|
| Add the calls to the usual load | Its checker takes a key for a feeder, meter, channel and time. With unique ids one write changes several keys, so every rule would have to change. |
| Expect a fixed growth of each meter | It says nothing of corrections, of which feeder has a step, or of a call that is under way. |
| **Give each meter one call at a time, repeated until it is acknowledged** | Chosen. A reading then has a known list of states, and a query may see those that its time overlaps. With unique ids, 99 rows in 100 had one right sum. |

The cost is that no two calls race on one meter, but for abandoned ones. Most exchanges lie in a step that is plausible without them, so that losing one gives a wrong figure with no mark.

`TestDoctoredBills` breaks each new rule. So did the real record of seed 622: with its exchanges taken out it has 208 `wrong-bill` and 40 `wrong-mark`, and with its deletes taken out 6 `misfiled` and 7 `wrong-bill`.

**No short form runs with the tests.** One with 400 meters, four changes a second and `kill-one` failed `no-service` in four runs of four, each on one core. It had no wrong answer.

## Runs

"Early" is a draft of that change, before it was merged. Runs with bills had six nodes, and seed 613 seven.

| commit | run | cores | result |
|---|---|---|---|
| 1786eca8 | Bills, unique, seed 1, `kill-one` | 1 | Starved, and was stopped. **Failed** 3,334 of 3,918 owed calls. One mark, the checker's fault (1). |
| 1786eca8 | Bills, unique, seed 601, 2 faults, 150 ranges | 4 | **Failed** 216 of 1,440 |
| 1786eca8 | Bills, unique, seed 602, 2 faults | 4 | **Failed** 19 of 1,183. Some long answers ended as refiled. One mark (2). |
| Pins, early | Bills, unique, seed 603, the same faults | 4 | Passed, with 1,163 owed calls. Thirteen answers of all meters overlapped a refiling. |
| Exchanges, early | Bills, undeclared, seed 604, 2 faults | 2 | **Failed** 3,665 of 5,258, nearly all by the recorder's fault (3). |
| Exchanges, early | Bills, unique, seed 605, 2 faults | 2 | **Failed** 25 of 1,089 |
| 1786eca8 | `meterlab check --erase --gateway`, seed 611, 6 faults | 2 | Passed: 9,560 writes and 25,665 reads |
| 1786eca8 | `promisecheck --disks`, seed 612, 5 faults | 2 | **Failed** as `garbled`, since it wants twelve columns in a total's CSV, which now ends in `covered`. Later runs want thirteen. |
| 2e389b2d | Bills, unique, seed 613, 7 faults | 2 | **Failed** 243 of 2,364 |
| a099bc94 | Bills, undeclared, seed 621, `kill-two` | 4 | All 1,334 owed calls were served. Two `wrong-bill` were the checker's fault (4). |
| a099bc94 | Bills, unique, seed 622, `kill-two`, beside the whole test suite | 4 | **Failed** 27 of 1,273 |

The checker was changed after each of these:

1. An exchange's declaration had ended as unknown, and its step was marked. The manual said so.
2. A total overlapped a write that corrected a reading under a second feeder. It gave the right sum for the old value, and marked it, as for a clash. The manual speaks only of clashes from before the declaration,
   so the checker now allows a mark that the manual does not name.
3. With undeclared ids, an exchange with no feeder is refused once its meter has had two. The recorder repeated it for three minutes.
4. A feeder that lacks one of its meter's readings shares one step over the gap, as the estimator's page says. The checker had bounded it by the meter's own steps.

## The failed calls

With unique ids they begin as switches add up. In seed 622 a feeder's increase took under 0.1 s at first, 1.3 s after 11 s, and timed out at 6 s from then until the load ended.
With undeclared ids and the same load it took 0.1 s at most. In seed 613, 145 of 155 increases of a feeder failed, and a sixth of those by meter.

My first guess was that such a query simply takes 6 s. It does not. These are hourly increases of 400 meters with unique ids, at rest, with five nodes on one busy core:

| readings | query | a099bc94, s | e91e0900, s |
|---|---|---|---|
| No meter has moved | All meters | 0.13 | 0.12 |
| Each has been switched once; twice | All meters | 0.66; 2.0 | 0.49; 0.84 |
| The writes of seed 622 | All meters, three times | 2.6 to 2.9 | 1.8 to 2.0 |
| The same | A feeder, twelve times | 0.06 to 0.42 | 0.07 to 0.73 |

So switched meters cost about twenty times more in both programs, and the increase of all meters has grown dearer still. The runs ask for one every few seconds, on shared cores.
Why a feeder's increase suffers most from that was not traced. A profile of the nodes of a starved run was flat, with a quarter in flushes and merges.

## What is promised, and what the runs reached

| promise | reached by |
|---|---|
| Durable on three nodes; whole, sorted answers; once seen, always seen; no write in a minority; partial only if marked; old and empty disks | Both recorders |
| Corrections, abandoned calls, deletes, retention, summaries, last readings, followed feeders | Both |
| Listings, backups, power cuts | `promisecheck` |
| An unmarked figure is exact; `covered`; `--valid`; a declaration counts once it is acknowledged | Bills |
| An exchange outlasts the refiling of its readings, and can be corrected and withdrawn | Bills |
| With unique ids the last write sets every feeder, and feeders' increases add up to their meters' | Bills |
| A long answer has each reading as at some moment, and does not fail for a refiling | Bills |

No recorded run reached these:

- Marks on straddled buckets, steps that reach far outside the window, counters, `net` registers and rollovers. Every meter is read each 15 minutes.
- That a figure does not depend on the window, for slow or wandering meters with no declared interval.
- Ids per feeder, a change of ids, and namesakes.
- Exchanges over HTTP, and in backups, restores, pulls, the retention, a purge or an accepted loss. Their move in `upgrade finish`.
- The limits of pins: the lease, the nine minutes, and the number for a token. Answers of more than 150 ranges.
- Repair of old history. Ranges were copied, but held days at most.
- Zones, wrong clocks, S3, imports, the console, and tokens' rights.

## With shutdown, turns by time and stays

Another model that wrote none of the store made these, side by side on a shared machine. **None lost a reading or gave a wrong figure with no mark. Both runs with bills failed.**

| commit | run | cores | result |
|---|---|---|---|
| 450acec7 | `rollcheck.py` from e91e0900, seed 7301 | 4 | Two starts did not get to judge: a folder was missing, and then `nft`. |
| 2606c15c | The same, with unique ids and 27 faults | 4 | Passed: 1,817 answers and five restores |
| 2606c15c | Seven nodes, `shutdown` three times under writes, each time started without one. Unique ids switch feeder, and a 503's `unsaved_lines` alone are sent again. | 4 | Passed: 25,231 points equal the model's. Only two 503s named lines. |
| 450acec7 | 56 joins of 2,600 meters, against DuckDB | 4 | All equal |
| 71840528 | `rollcheck.py`, undeclared ids, seed 7314, 27 faults | 4 | Passed: 1,953 answers and five restores |
| 71840528 | `promisecheck` with a gateway, seed 7311, 5 faults | 6 | Passed: 5,001 writes, 9,945 reads, 6,502 owed calls and six restores |
| 71840528 | Bills, undeclared, seed 7312, `kill-two`, `pause-leader`, `cut-minority` | 5 | **Failed** 38 of 3,122 owed calls |
| 71840528 | Bills, unique, seed 7313, the same faults | 5 | **Failed** 153 of 3,195 owed calls, and had three `wrong-mark` |

The failed calls that we read had timed out at 6 s. [Their cause](switched-meters.md#why-bills-timed-out) was traced later.

Two of those marks were the checker's fault. While a long correction was under way, it passed the mark that a fall owes from each changing step to the next. With that mended, the same record has only the third.
That one is the store's. As two nodes were killed, the increase of all meters by feeder left out one step, from a reading with no feeder, over an invalid one, to a reading with a feeder. It marked the row.
The same query had the step before and afterwards, and that meter was not being written. It is [mended](switched-meters.md#two-wrong-answers-of-those-runs).

Reading the code found two losses, which are mended: a [503 that left out unsaved lines](what-a-write-means.md#naming-what-is-not-saved), and a restore that undid a load or a delete of attributes.

No run of these reached power cuts, full or rolled-back disks, zones, wrong clocks, accepted losses, pulls, or tokens' rights.
Nor did any reach presplitting, stored figures of long history, sampled backups, sliced restores, ignored tags, or attributes under faults.

## Before the release

A third model, which changed no product code, did the rest of this page. These runs were on four shared cores.

### What was found

| bug | found by | mended in |
|---|---|---|
| **A wrong answer with no mark.** A row of attributes that was loaded during an HTTP delete of its meter stayed, but left the index, so `--where` omitted the meter. | Reading the delete's steps. A race on processes showed it in the sixth try. | 895a5871 |
| A total of 1,000 feeders that reuse 2,000 ids took a node with `--memory 512MiB` past 1 GiB. e91e0900 peaks at 379 MiB. | An old bug script | 8ed54b1d |
| While history was being restored, increases of live readings failed. e91e0900 answers them. | An old bug script | 06c61c44 |

Both regressions had passed CI. The scripts had not been run whole since e91e0900.

### Reaching the new mechanisms

`experiments/mixed-versions/featurecheck.py` takes presplitting, ignored tags, stored figures, attributes, sampled backups, `shutdown` and a sliced restore through kills, pauses and partitions. Each answer has one right value.
Its first run presplit nothing, since a dead node left nine and that needs ten. So its first fault now waits for the first planned split.

Three planted bugs show that it reaches what it should: stored areas 0.01% high, stored growth likewise, and a band left out of a restore's slices. They gave 64 wrong totals, 51 wrong increases and 7 short meters.
No bug was planted in the sampling of backups, and no file was damaged for it.

### The checks themselves

[The patch](../experiments/adapted-checks/README.md#version-6) restores the three checks that had been loosened. Its changes have had no outside reader.

`promisecheck --doctor` named two corruptions wrongly again with seed 7472399, and both were the checker's fault. With these mended, the same record has all 48 named rightly.

- An abandoned write that lands late is also stale if a later answer has the right value. The checker stopped at the first rule that a value broke.
- It doubled the first retention's period, and wanted points to be missing. But the next retention removed the same points before any was read.

The last checks showed a third. It dropped a point that a retention could reach and a later answer had, which is `flicker` and not `missing`. It now picks another, and that record has all 48 too.

### Runs

| commit | run | result |
|---|---|---|
| cc2dfc6f | 81 bug scripts | 80 behaved. `k50` could not tell on shared cores. |
| 67435988 | 180 bug scripts, with Telegraf | 175 behaved. **Five failed:** the three bugs above, `k15` as restored, and one that read a page which had been rewritten. |
| cc2dfc6f | `featurecheck.py`, unique ids, seed 1 | No wrong answer, but nothing was presplit. |
| 4e1ff0cb | The same, undeclared ids, seed 3 | Passed |
| 67435988 | `upgrade`, `changes`, `ids`, both manuals' examples | Passed |
| 67435988 | `doctor`, seed 7472399 | The record was clean. The checker **failed,** as above. |
| 4e1ff0cb | `recordcheck`, `storecheck`, `plans`, `quick-couriers` | Clean |
| 4e1ff0cb | `modelcheck` | **Failed** 12 increases, as its model wanted 0 for steps of over four days. Adapted, it was clean at 805fd28a with the same seed. |
| 4e1ff0cb | `vouched` | **Failed** by the check's fault. It took twelve nodes for eleven partners each, though they had four ranges. So a right refusal left ranges down. |
| 805fd28a | `vouched` | **Failed** by the check's fault, which asked for too long a survey. All four plain commands were accepted, and no owed call failed. |

## The last checks

These were of **9bf04bf0**, with seed 61061, side by side on 26 cores. The simulator filled their idle time, so nodes saw no idle core. Each `promisecheck` had a share of eleven cores with four others.
**No run lost a reading. Thirteen of 56 checks failed, most of them for calls that were owed service.**

| check | result |
|---|---|
| All 71 faults, in twelve shards with power cuts | Clean |
| `tls`, `tls-gateway`, `five-zones`, `three-zones`, `throng`, `quick-couriers`, `skip-directory`, `drain-two`, `vouched`, `heavy`, and three with harmed datagrams | Clean. With the shards, that is 244,100 owed calls. |
| `modelcheck`, `storecheck`, `recordcheck`, `ids`, `plans`, `changes`, `handshakes`, and `featurecheck.py` with both ids | Passed |
| The roll from e91e0900 and back: `meterlab`'s, and `rollcheck.py` with both ids | Passed |
| e91e0900's folders and backups; the examples of two manuals; the README's demo and queries in a fresh clone | Passed. Of e91e0900's 105 examples, the 73 that run unchanged with it still do. |
| `churn`, `zone-and-a-reboot`, `slow-disk` | Passed |
| `meterlab check --erase`, on four cores | **Failed** 7,123 of 241,683 owed calls. Nine in ten came in its last eight minutes, with over 200 ranges, and its nodes logged 516 hold-ups. |
| Bills, unique | **Failed** 1 of 4,333 owed calls, a feeder's increase in a partition. At 71840528 it was 153 of 3,195. |
| Bills, undeclared | All 4,238 owed calls were served. **Nine `wrong-bill` were the checker's fault** (1). |
| `gateway`, on six cores | **Failed** 52 of 43,718 owed calls, as it grew to 360 ranges, and one 503 took 5 s. Not traced. |
| `couriers`; `large` | **Failed** 2 of 14,398; 5 of 14,519. All were HTTP writes in a bridged partition, which their range kept turning back for later writes or deletes. Not traced further. |
| `two-clocks` | **Failed** 1 of 19,865: a late write met a retention's step that was stuck. |
| `clocks-ahead` | **Failed.** Twenty points, and a summary, outlived the retention (2). Only 22% of its totals' rows had one right answer, where it wants 25%. |
| `all-clocks` | **Failed.** One total lacked eight rows (3), and four 503s took up to 5.5 s. |
| `doctor` | Its record was clean. The checker **named one corruption wrongly,** as above. |
| `resize` | **Failed** one write, while three disks took 0.7 s a sync. |
| The simulator, 2,200 seeds | **Six failed,** each for one write that was owed service in a storm (4). |
| 256 bug scripts | 253 behaved. **`k15` failed,** as is known. **`k25` failed** beside four other jobs on five cores, and passed alone on five. `k50` could not tell, twice, for want of idle cores. |

1. A meter's readings lay under two feeders, and each was given an exchange of its own. Each feeder's row followed its own, as the manual says, but the checker kept one for the meter. Mended by another model, it finds that record clean.
2. A partition held up the retention's step for 11 s, and the checker allows 10. Queries fail only once a step is 15 s overdue. The manual of e91e0900 said so, the new one had lost that figure, and it is back. The rule stays.
3. Its window ended 5 s before the true present, and every clock was wrong. We infer that they were slow together, which the promises [assume away](../docs/reference/promises.md#assumptions). The clocks' values were not recorded.
4. They are seeds 6106100171 and 6106100175 of `--gather --join`, 6106100454 of `--carry --join`, 6106100547 of `--mirror`, 6106100811 of `--join`, and 6106101007 of `--ids`. Four were asking or telling a meter's other feeders.
   **It seems new in version 6.** With `--gather --join`, e91e0900 failed 0 of 600 seeds, cc2dfc6f 2 of 331, and 9bf04bf0 3 of 475. That is too few to be sure, and the simulator's load has changed too.

Not run: the seven large scale scripts, nine tenths of the simulator's 22,000 seeds, and real power loss on separate machines.
