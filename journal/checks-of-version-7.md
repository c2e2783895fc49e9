# Checks of version 7

What was run while version 7 was made. Each bug's own runs are in its file under [bugs/](bugs). All were on one machine of 32 cores, whose load was 60 to 300, so **the testers judged answers, and not times or owed service.**

## Testers of 0.6.0

Three models that had not written the code each had three cores for about 40 minutes, at commit 4dd2912e.

| part | found | held |
|---|---|---|
| The core, with a record of calls | Four ways in which a delete dropped a needed exchange. A reading that was lost on leaving ids per feeder. | 30 runs under about 800 faults: 41,000 writes, 9,200 deletes, 4,200 pulls and 93,000 figures for bills, with all kinds of ids |
| Clients and connectors | `where` was unsorted, doubled or dropped readings, and waited again for each meter. `by` counted a returning meter twice. Three misreadings by `import`. | About 3,800 statements beside PostgreSQL 15, 11,000 comparisons of summaries, 4,700 answers under load, 219 pulls and 112 exports |
| The operator's tools | Restores undid changes of exchanges, and a delete of attributes. Deletes of meters needed every range. `where` again. `shutdown` passed over a node with a failed disk. | 25,500 batches through 64 acts and kills, about 350 rounds of backups, and upgrades from 0.3.0 on |

All are mended but the last. The first tester loosened one rule of its own checker after a run: with undeclared ids, a meter's summary counts a time with two values once, and marks it.

Not tried by any: wrong clocks, full disks, couriers, JDBC, ADBC, and releases before 0.3.0.

**Leads that are still open.**

- A write that overlapped a change between unique and undeclared ids went by neither rule, for six readings in two runs. That has [since been mended](bugs/a-write-went-by-neither-rule-of-ids.md).
- In one unbroken storm, often with three nodes down, a write with no feeder failed for 100 s. It was not traced.
- An exchange that was declared with ids per feeder on the empty feeder, and whose readings then moved, is ignored without a mark once ids are per feeder again: 892 kWh for 744, seen once.
- `declare ignored-tags` looks and then acts with no fence, as the change of ids did. Only read.
- A moved reading's id, channel and time outlasted `purge` in log files, in 4 of 12 tries. It was not tried again after [the fix for channels](bugs/purged-channels-stay-in-the-logs.md).

## Testers of the fixes

Three more models each took 15 to 25 minutes to read some fixes and break them.

| part | found | held |
|---|---|---|
| Backups, restores and the upgrade | Four bugs, three of them made by the fixes. All are mended. | 59 restores under faults, eight upgrades with mixed releases, three full stops, and damage to each kind of file |
| Answers and exchanges | Four: a held `WITH` doubled a join, `purge` left an exchange's channel, and a partial followed query failed as busy, which are mended; and a deleted feeder's exchange marks its namesake, which is open | About 600 queries by attribute, 84,000 rows in two windows, 149 rounds of pulls, and five fault runs |
| Files, holds, zones, Python and SQL | Six in `import` and files of attributes, two of them made by the fixes, and all mended but for numbered folders; and two cases of false zeros, of which one is open | 189 Parquet files, 7,167 windows, five presplits, twelve ways for Python to exit, and 17 wide statements |

**No tester has met the mends of those finds,** nor the fixes of pacing, host names, ignored tags, pins at closing and totals' memory. None overloaded the followed copies.

**Their leads that are still open.**

- Folders such as `line=L2` or `submeter=2` above a column `kwh` replace each other's readings with only a note. One named `timezone=` is left out.
- A float32 column of Unix times is taken, though it is rounded to 128 s. A null feeder below a filled one in Parquet is refused as merged cells, which 0.6.0 took.
- One id with different attributes on two feeders fails any join that reads that attribute, even if a condition rules that meter out.
- An exchange outlasts all its meter's readings if the last go by a delete whose times spare it.
- With `Patience` of 300 ms and two keepers paused, three owed followed queries failed as busy.
- A delete by meter looks for a restore only beforehand, so if it stalls, it could take what a later restore has brought. Only read.
- Partial backups prune nothing, so a place that fills meanwhile may have no way to be freed. Only read.

## The relay

The model that built the leader's side ran these, so they are no independent test. The load was 50 to 300.

### The simulator

| commit | seeds, and their flags | failed | cause |
|---|---|---|---|
| e3c5424c and the relay's first landing | 600: `--gather`, `--carry`, and the first with `--erase` and `--join` | 52 | Of those that were read, all but one were the simulator's. Its admin deleted by meter without closing the directory, and it still owed service to corrections whose carrier had failed. The one had all its couriers down. |
| 601e4385 | 600, with `--erase` and `--upgrade` | 5 | A silent courier was not avoided, and a relay that was cut from a leader kept its points. Three writes were unknown with no correction. The one that was traced lay in [an earlier delete](../docs/known-issues.md). |
| 630a8938 | 519: `--gather` with `--ids`, `--switch` and `--polls` | 9 | One refused write appeared, because the simulator sent a gatherer's answered call again. The transport never does. The rest are of `--ids`, below. |
| 136897b2 | 873: `--gather`, and both ways with `--erase` | 3 | Two were one seed, whose sender kept to a gatherer that was cut off. One was unknown for a purged delete of another meter, which is a known issue. |
| 72c23042 | 1,500: `--carry`, `--gather`, `--gather --erase`, `--gather --join`, `--carry --upgrade` | 0 | |
| 5b6b6688 | 299: both ways with `--erase` | 0 | |

The last two rows had 98,000 pieces of adds saved, 63,000 with series sent back, 16,000 stale and 3,800 in doubt. The check of service excused 29 corrections.
`--mirror` and `--plans` were never run with gathering.

**`--gather --ids` fails without the relay too:** 9 of the same 200 seeds at b053692f, and no test runs that pair. Most are reads that are refused for disputed copies. One is a wrong answer, in both programs, and is [still open](bugs/merged-twins-miss-a-change-of-ids.md):
with `--ids --seed 4294969449`, a write has one reading both with a feeder and with none while the ids become per feeder, and the empty feeder keeps its older value.

### On processes

Each is `final-check FOLDER 1 NAME`, or `meterlab check --erase --faults upgrade,kill-two,pause-leader` between two builds by `promisecheck/build`, of which the first is of 0.6.0. **No run of the relay had a wrong answer or a lost point.**
The counters are the highest on one node: readings that its relay saved, sent back and left in doubt, and pieces in doubt that it settled as a leader.

| commit | run | cores | owed calls that failed | saved; back; in doubt; settled |
|---|---|---|---|---|
| 8e86f8b6 | `quick-couriers` | 13, at a load of 100 | **19** of 16,699. In a bridged cut, a flight kept points for a leader that it could not reach. That is mended. One row of totals lacked a mark that the manual does not give. | 24,697; 4,608; 320; 123 |
| 5b6b6688 | `couriers` | 14 for three runs | None of 15,949 | 22,680; 2,115; 321; 255 |
| 5b6b6688 | `quick-couriers` | The same | **1** of 15,958: a correction whose carrier was cut off | 32,058; 3,562; 389; 98 |
| 5b6b6688 | `large` | The same | **1** of 15,986, likewise | 35,813; 4,135; 75; 43 |
| 5b6b6688 | `gateway` | The same, 95% busy | **2,338** of 41,472, reads too, from before the first fault. Thirteen refusals were slow. | 55,388; 9,522; 4,666; 3,214 |
| 5b6b6688 | `gateway`, with the adapted checker | 7, 95% busy | **858** of 43,215, reads too, and 183 more corrections that are excused. Ten refusals were slow. | 57,341; 9,844; 2,658; 2,134 |
| 0.6.0 | The same, beside it | 7 others, as busy | **749** of 42,363, and 17 slow refusals | |
| 5b6b6688 | The upgrade and its way back, gathered | The same 14 | None of 55,947 | 56,002; 606; 139; 10 |
| 5b6b6688 | The same, with couriers | The same 14 | None of 54,383 | 28,272; 454; none at the end; 101 |

The two single failures are the relay's accepted cost. The checker [has since been told of it](../experiments/adapted-checks/README.md#version-7), and finds both records clean. Before `finish`, nodes of both releases took offers by ticket.

**`gateway` has not passed with the relay.** Both releases filled their cores as they grew to 340 ranges, and both then failed many calls. Its failures were not traced one by one.
In its first four faults, 234 calls failed with the relay and 47 with 0.6.0, counting those that were not owed. The accepted cost is common under this load, in which most scattered writes correct something.

### Three runs that failed at 42f04089

The model that mended them ran all but the first three rows, so these too are no independent test. Each is `final-check FOLDER SEED NAME`, with the checker's excuses unchanged. No run had a wrong answer or a lost point.

| commit | run | seed | cores | owed calls that failed |
|---|---|---|---|---|
| 42f04089 | `couriers` | 10721 | | **106** of 15,691 |
| 42f04089 | `quick-couriers` | 10721 | | **47** of 14,861 |
| 42f04089 | `gateway` | 10713 | 16 | **37** of 42,279, and 8 refusals were slow |
| 42bbaf64 | `couriers` | 10721 | 4 | None of 14,813 |
| 42bbaf64 | `quick-couriers` | 10721 | 4 | None of 14,717 |
| 8065f49a | `couriers` | 11321 | 4 | None of 14,206 |
| 8065f49a | `quick-couriers` | 11321 | 4 | None of 13,925 |
| 8065f49a | `gateway` | 10713 | 8 | **7** of 42,250. No refusal was slow. |
| 8065f49a | `gateway` | 11313 | 8 | **2** of 42,900: a write that waited past its deadline at a leader, while two nodes were cut from the clients, and a point in doubt that was found deleted, while two stuttered |

The couriers' causes were [a node that went on gathering while cut off](bugs/a-node-that-was-cut-off-went-on-gathering.md), which has the runs that traced them, and [a leader's patience](bugs/a-small-piece-kept-large-ones-waiting.md).
Six more cuts, three bridged and three one-way, failed none of 15,277 owed calls with `quick-couriers`. The slow refusals are put down to [a renewal of the write's time](bugs/one-moved-meter-put-off-a-503.md).

**`gateway` still fails.** Before the mends of doubts and renewals, a run of three of its faults, twice each, failed 60 of 28,520 owed calls, partly beside builds on its cores. Sixteen were points in doubt under a delete.
None of the seven that are left on seed 10713 timed out at a gatherer. They were read, and not traced:

| fault | calls |
|---|---|
| Two nodes stutter | A write whose leader did not know the range's meters yet. A delete by meter, for which something "may have changed since it was prepared". |
| A bridged cut | A write with no feeder, whose leader could not compare points. A witness that bridges a cut [leads until it heals](bugs/a-small-piece-kept-large-ones-waiting.md). |
| Two nodes are cut from the clients | A contended write and a listing of feeders that timed out. Two points in doubt, one found deleted and one with another value. |

At 8065f49a the simulator passed 100 new seeds each of `--gather` and `--carry`, with and without `--erase`.

## The whole suite

| commit | result |
|---|---|
| 6b0e6e2e | One data race, in a test that set its model's fields beside a hedged scan. It was stopped in the last stage. |
| 22b2ab0f | One test still named version 5. All else passed. |
| 35b255a2, 5f644bdb | Stopped early, as each was known to fail: the known issues named a test that had gone, and a simulated client never learned the cluster's version. |
| 24459094 | One story still had the old hold. It was stopped there, with the disk nearly full. |
| 2c15c46d | Ten tests of separate clusters failed their first write within the same 13 s. A stall of the shared disk is inferred, and not measured. Two tests had the old hold or an undisputed copy, and one let the balancer move a keeper. One showed [a real hang](bugs/excerpts-maker-waits-for-the-disk-in-its-turn.md). |
| 3e0ab3d | Passed, in 1,037 s on 28 cores. |
| 1281fe9 | One test failed, and the run was stopped. `TestTheIndexHasEveryRowOfALoadThatDiesDuringADelete` compares two listings, and a load that nobody had acknowledged landed between them: a third listing agreed with the second. It failed 8 runs of 449 with a pause of 300 ms after the delivery, and none of 212 with a pause past the write's deadline. Why the write takes that long is not known, and nobody else has reviewed the change. |
| b053692 | Passed, in 834 s on 32 cores, and again in 862 s. |
| 7d9d266 | Stopped, since it got a tenth of its cores and was known to fail a client's test. |
| bb6f281 | Passed, in 2,338 s on 19 busy cores. |
| b374147 | The first with the relay. Four of the simulator's tests failed: one of copies, one of an overloaded range, and a seed each of gathering and of couriers. The first test was wrong, and the others found bugs. `TestLossOfTheFirstRangeCanBeAcceptedAfterAMove` failed too, and **its cause is not known:** the command repeated its order for its whole 45 s, and the test cut off the error. It then passed 24 runs of 24 on busy cores, and now prints the end of a failed command. The rolling upgrade's test found [a bug in the generator](bugs/a-later-field-moved-earlier-ones.md). Other work shared this run's cores, 1,000 seeds that were started by mistake among it. |
| 42f0408 | Passed in 1,106 s, and then failed on a machine half as fast: `TestAWritesTimeoutCountsFromItsLastProgress` watched the real clock under the race detector. The client's tests now run on virtual time. |
| 16f11dd | Passed, in 1,265 s on 24 cores. |
| 70404f1 | One test failed, which reads the source: a scan of several settings named the first in a way that it does not allow. The run was stopped before its last stage ended. |

**A rolling upgrade from 4dd2912e** passed on seed 1, at 2b0f21cc. On seed 2, at 9433f4fc, 1,955 owed calls failed, and nothing else. They began before any node was upgraded, at a load of 300, so starvation is inferred. On four cores apart from the suite's, seed 2 passed with these fixes: 30 replacements, and none of 63,905 owed calls failed.

**The scripts of the mended bugs,** 60 of them and their 60 controls, passed with all these fixes in, on four cores.

**The scripts of the burst have not passed on the landed code.** Two passed once just before, and then could not tell, or failed, on busy cores. The sudden outage's could not tell for either release.

## The independent checks

A hold that runs out is now cut, and `promisecheck` and `modelcheck` had the earlier rule. A model that wrote none of the fixes [adapted them](../experiments/adapted-checks/README.md#version-7).
The runs were of 24459094, on six busy cores. They are short, and show that the checks fit the product. They do not replace `final-check`.

| run | result |
|---|---|
| `final-check FOLDER SEED build` | It builds all its programs, unchanged. |
| `promisecheck`, two faults | Clean. Of 790 rows of totals, 537 had one right answer, and 20 had to be marked for an overdue reading. `--doctor` caught its ten corruptions of totals. |
| The same through a gateway, and with all clocks wrong | Both clean, with 2,196 and 632 rows of totals |
| The earlier `promisecheck`, on the first record | 133 wrong totals, as it should |
| The adapted one, on 0.6.0 | 38 wrong totals, as it should |
| `modelcheck -faults`, a minute | None wrong, with 174 totals and 27 steps beyond the margins |
| The same with `-recent` | None wrong in 592 totals, of which 309 had an overdue reading |
| A delete beside a node of 0.6.0 | It and its control pass. |

The first runs of `modelcheck` and of one script were given up, since the machine's disk was full.

Neither checker judges the new mark on steps from zero to zero: `promisecheck` asks for no increase, and the registers of `modelcheck` only rise.

The manual leaves one case open. A feeder's only reading holds "until the earlier reading would have stopped", and such a hold is not cut.
The checkers take that for the earlier reading's limit, as the project's own model does, though that reading would now stop after one interval. The meter is estimated there.

### Two scripts that could not tell

Both waited for an answer that is now rightly refused. Their copies take that refusal, and require no less.

**A write while ids stop being per feeder** is kept. In 27 races the acknowledged value was always stored. Either the command failed, or the reading was disputed, with both values in partial answers, and a new write settled it.
A dispute outlasts that write until the range looks again, which was often over 5 s and may be a minute. One earlier run gave up after 30 s. Once, just after the command, `status` did not yet name the reading.

**A restore of attributes alone** undoes nothing. While it was paused, a load and a delete both failed and named it, also in the control. The script now learns of the first rows from `meterline meters`, which exits with 3.

## Three starved runs at e1d69f25

The threads' times are from `/proc`'s `schedstat`, for the nodes and the recorder together, every two seconds.

| run | cores that it got | threads waiting for one | result |
|---|---|---|---|
| `meterlab check --erase`, seed 7811, on seven shared cores | About 3.8 | 25 to 50 | Stopped after 5 minutes, and not judged. |
| Bills with unique ids, seed 7812, on three cores | About 2.5 | 9 to 17 | 415 of 3,612 owed calls failed. No other rule was broken. |
| Bills with undeclared ids, the same | About 2.5 | 9 to 15 | 286 of 3,880 owed calls failed. |

The calls that were printed had run out of time. They were not traced further, and these runs say nothing of service on enough cores.

## Three testers at 42f04089

Each was a model that wrote none of the code, and had about 50 minutes on two to four cores. Their finds are in [bugs](bugs).

| part | what it ran | finds |
|---|---|---|
| The relay, also with couriers | 26 recorded runs: 52,000 writes, 2,200 deletes, 14,400 reads, and about 2,300 faults and delayed connections | Expired points came back. A SIGTERM failed corrections. |
| Overloads with faults at their peak | 65 bursts and 406,000 calls, with 260 million keys and 1.6 million figures checked. Not backups, retention, TLS, upgrades or owed service. | Three answers dropped an inner read's gap. A node wrote by old settings. |
| Files, figures and SQL | 900,000 rows of figures, 700 statements, 520 histories of exchanges | Two kinds of folder were misread. A flapping load counted twice. A NaN hid two values. A plot was split. |

The two runs with bills, on seed 7812, failed 415 of 3,612 and 286 of 3,880 owed calls, and nothing else. They had 2.5 cores, with 9 to 17 threads waiting. `check --erase` was starved likewise, and was stopped.
`TestNoCallFailsInARollingUpgrade` failed once at 42f04089, starved beside the whole suite, and then passed twice.

**A tester of the operators' fixes,** at 60542a48, found three faults in the mends of import, one in that of pulls and one in that of credentials. It also found an [older one of accepted losses](bugs/an-accepted-loss-replaces-a-late-keepers-range.md).
Its 29 episodes of shutdowns with old disks, 34 shutdowns under load and 54 mirrored pulls lost nothing. With unique ids, a pull that had lost its pins gave a reading's old value under one feeder, and its new one under another.
That was later forced, by a correction between the two reads, and breaks no promise: each value was acknowledged, the correction overlapped the pull, and the next pull gave the new value under both. `TestTheNextPullMendsAReadingThatOneWithoutPinsGaveWithTwoValues` holds that.

**A tester of the write path's fixes,** at 514f988c, found that the mend for shifted refilings gave exchanges to plain namesakes, so it was reverted. In seven fault runs, with 25 million checks of keys, nothing deleted, expired or corrected came back, and nothing vanished.
At a load of 170, five corrections ended as unknown over 34 stops by SIGTERM, and `forget --accept-loss` took over 40 s four times. Neither was repeated on free cores.
One lead, of a point in doubt beside a longer retention, was [a bug](bugs/a-point-in-doubt-outlasted-its-expiry.md).

**A tester of the fixes of queries and settings,** at 473c46a7, found that a node which misses `upgrade finish` keeps old settings, two more strays that count twice, and a total that had become ten times slower. Its 5,600 totals and increases beside kills had no wrong row.
Once `upgrade finish` did not end in 150 s, while a node was cut off from its peers but not from the command. That has [since been mended](bugs/finish-waits-for-a-node-that-is-cut-off.md).

## The whole set of scripts at 1d8fd2f9

That commit passed CI: 3,534 tests in 906 s. With seed 11300, the roll from 0.6.0 passed, and `couriers` was clean with 14,303 owed calls. The build had failed at `--throng`, so its marker was written by hand. Twelve testers' scripts and their controls exited with 0.

A model that had written none of the product then mended that build, and ran the parts of `final-check` that had seldom or never met version 7. The seed was 12100. All shared eight cores, which were full for the first half hour.

| check | result |
|---|---|
| `finds`, 334 scripts, with Telegraf 1.39.3 | 327 behaved. The rest are below. |
| `controls` | 327 behaved. |
| `upgrade`, `changes`, `ids`, `plans`, `storecheck`, `recordcheck`, `handshakes` | Passed. |
| `examples`, `older-examples` | All 88 and 53 that work with 0.6.0 still do. |
| `roll-unique`, `roll-undeclared` | Passed. |
| `throng` | Clean, with 12,942 owed calls. |
| The simulator, 2,200 seeds | None failed. Nor did 1,000 more of `--ids`, with [a narrower excuse](changed-tests.md#the-simulator-accepts-a-disputed-reading). |
| `features-undeclared` | **Failed** 196 totals. Its model still held a reading with no next for 25 s, where [the rule](../docs/internals/figures.md#totals) gives 10. With that one number changed, no total differs. |
| `features-unique` | The same, and **ranges did not resume after its shutdown.** That was [a bug](bugs/a-shutdown-just-after-a-cut-left-ranges-exposed.md), and showed in two of three more runs. |
| Both, with that mended | Two runs with unique ids and one with undeclared passed. In each, the shutdown began within half a second of the last partner being heard. |

Seven scripts were outdated, and [are adapted](../experiments/adapted-checks/README.md#version-7). Each then passed with its control. Four others judge times or idle cores, and now run alone.

| script | on full cores | again |
|---|---|---|
| `totals-wait-for-each-others-memory` | **It and its control failed,** with under half a core for their nodes. | Both passed on four less busy cores. |
| `backlog-of-switched-meters-fails-queries` | It passed. **Its control failed:** one total took 5.09 s. | Not run again. |
| `feederless-correction-is-never-saved` | **Could not tell:** 40 lines took 0.86 s, and it allows 0.5. | It passed alone on eight cores. |
| `k50` | **Neither could tell,** for want of idle cores. No write failed. | It passed alone on eight cores. Its control was not run again. |

## The last testers

Each was a model that wrote none of the code, and had about 50 minutes on four or five shared cores, at 1d8fd2f9. None lost a point or got a new wrong answer.

| part | what it ran | finds |
|---|---|---|
| The relay, deletes, restores and the upgrade | 21 runs against a model of each reading, five with couriers: 7,000 scattered writes, 10,700 reads, 2,500 deletes, 521 faults and 18 accepted losses. 411 queries in mixed clusters. Its checker met no planted error. | `upgrade finish` passed over a running node of 0.6.0. |
| The promises, listed anew, through every interface | 17 records: 177,000 calls, 380 faults and 27 restores. Not clocks, accepted losses, S3, TLS, overload, the estimator's rules or import's guesses. | Five in restores: [one](bugs/an-interrupted-restore-held-all-writes.md) and [four](bugs/an-unconfirmed-restore-did-harm.md). Eighteen [claims](true-documents.md). |
| Overloads and cold starts, with faults | 27 runs on 6 to 68 nodes, with 163 faults: 202,000 answers checked, 104,000 refused or failed, and 30 million points read back | A client's corrections waited behind its own queries. |

Three of the second tester's 60,000 owed calls failed. They were scattered writes that ended as unknown with every node up, as a cut between clients and two nodes healed. That was not traced.
It changed four rules of its checker after their alarms. Two of those changes accept real behaviour: the order of last readings with ids per feeder, and an estimated increase beside a refiling.

Leads that nobody followed:

- In a burst, 78 to 100% of HTTP writes got 503 if several writers sent the same meters with and without a feeder. That was one run, with no control.
- Opening 40 totals before reading any takes 2.1 s on an idle cluster. Single increases took up to 63 s in an overload.
- Two alarms in races of writers with changes of ids were put down to a read that is no snapshot, and to the known gap at version 6. Neither was repeated.
- In loads by district on 240 servers, one node gathered 86 to 133 seats.

**Two testers of the last fixes** found two regressions, which were mended or undone: [a retired node](bugs/a-retired-node-blocks-an-accepted-loss.md) blocked an accepted loss, and [an unconfirmed restore](bugs/an-unconfirmed-restore-did-harm.md) let readings in by old rules.
They also found four ways past the check for shifted refilings, of which two are mended, and two ways for an interrupt to leave a restore's hold, which are.

| they also ran | result |
|---|---|
| 1,819 scattered batches beside 169 changes of the retention and 23 faults | No acknowledged point was missing. It did not aim at the mended race. |
| 35 rounds of killed, resumed and claimed restores, with 630 pulls | No cursor outlived a change. |
| 12 shutdowns after healed cuts; nine finishes beside cut-off, paused or earlier nodes | All were right. |
| About 50 late writes across changes of ids | None was wrong, but the harness did not show the bug before its fix either. |
| `promisecheck` at b0a9ebbf, with ten faults; two rolls at 5b44fbd3 | Clean, in 49,600 and 14,300 calls. |

The five commits that came last (4efd4502, 0f72fd6a, aaeb7396, 917d940a and a62958c0) were read by a tester, who saw no defect, but did not aim runs at them.

**CI** failed at bc1f1d9f, since a reworded comment had lost the mark by which a test knows a call's version. That run was stopped after 17 minutes, before the main process tests had ended.
It failed at 5b44fbd3 in one test of 3,582, which took a variable named `net` for that package. The variable was renamed.

## The last checks, commit 876cb565

That commit passed CI, with 3,582 tests. Later ones change only documents, patches and one known bug's test. On a fresh clone, the README's demo and its five examples worked, and CI runs its test command.

`final-check` ran with seed 12900, and no CI beside it. Its first stage ran as written. The simulator would have held up the rest, so those were started by name, on lanes of four to eight cores. The seven scripts that need `LARGE` were not run.
The load average was up to 220 in the first stage, since twelve bug scripts ran at once, and 70 to 140 later.

**No run lost a point. One had wrong totals, and seven failed owed calls.**

| check | result |
|---|---|
| The twelve shards, and the runs with TLS, zones, couriers, two or all clocks wrong, harmed datagrams and heavy load | Clean: 29 runs, with 306,927 owed calls |
| `modelcheck`, `storecheck`, `recordcheck`, `plans`, `ids`, `changes`, `handshakes`, `features-*`, `bills-undeclared` | Passed |
| The three rolls from 0.6.0, its folders and backups, and both earlier manuals' examples | Passed |
| `churn`, `slow-disk`, `zone-and-a-reboot` | Passed |
| The last tester's record against every promise | Clean, with 7,412 owed calls |
| The bugs' scripts, and their controls | 333 of 334 each. **`k50` failed one write of 84,** as unknown, and its control had too few cores to tell. |
| `clocks-ahead` | **25 wrong rows of totals,** one unmarked. It showed [a regression](bugs/totals-with-clocks-ahead.md), which is open. |
| `gateway` | **1,507 of 42,760 owed calls failed,** and one refusal took 4.1 s. It shared its cores with the bug scripts. |
| `meterlab check --erase`, on four cores | **3,926 of 280,152 owed calls failed,** 143 outside any fault, and nearly all after its tenth minute. 0.6.0 failed 7,123 of 241,683. |
| `bills-unique` | **21 of 4,531 owed calls failed.** Those that were printed ran out of time in a cut. |
| `tls-gateway` | **2 of 19,768 owed calls failed.** |
| `resize` | **One write failed,** while three disks took 0.7 s a sync, as in 0.6.0. |
| The simulator | 13,000 seeds passed. Three blocks of 1,000 ran out of their 40 GB, with 28 seeds at a time. In blocks of 100 all those passed but **two of `--carry`**, 7732454308 and 7732454526, where a write timed out after two deaths. The 6,000 plain seeds were stopped for lack of time. |

`gateway` ran twice more with that seed, on eight cores. This commit **failed 223** of 42,338 owed calls, beside the other lanes. Commit 1d8fd2f9 was clean, but on a machine that was growing quiet.
So it is not known whether the last fixes made it worse. None of these failures of service was traced.
