# The final check

The last time that features were added quickly, they held bugs that no check could reach. So a model that wrote none of the product listed the promises,
looked for those that no run on real processes had checked, and added runs for them. Each records clients' calls while nodes fail under load, and then judges the record alone.
[`final-check`](../experiments/adapted-checks/README.md) runs everything. The names below are those of its checks.

## What is promised, and what checks it

[The manual](../docs/reference/promises.md) lists about 90 promises with their tests. Every test that it names exists. This table says what checks them from outside.

| promise | check, and its rules |
|---|---|
| An acknowledged write is on three disks, and survives the loss of two. | The 71 faults of `shard-1` to `shard-12`, with power cuts and wiped disks: `missing` |
| A query has every earlier point, sorted and once. What was seen stays seen. | Every recorded run: `missing`, `invented`, `disorder`, `duplicate`, `unseen`, `stale` |
| A minority refuses writes, within 4 s over HTTP. | `minority-ack`, `refused-seen`, `slow-refusal` |
| No answer is partial unless marked. | `outside-gap`, `bad-mark`, `garbled` |
| An old or empty disk catches up first. | The `restore-`, `laggards-` and `twin-` faults |
| Ranges split and move under queries, and a 30 s pause makes no second owner. | The `split-`, `move-` and `pause-` faults; `churn`, `resize` |
| A range serves with two seats down, and beside a slow disk. | `no-service`; `slow-disk` |
| Summaries, totals, last readings, SQL and gathered writes keep those promises. | `gateway`, `couriers`, `plans`, `meterlab`: `wrong-summary`, `wrong-total` and the rules above |
| Deletes hold, retention is not early, and a reading with no feeder is stored once. | `resurrected`, `outlived`, `expired-early`, `unreplaced`, `wrong-placing` |
| A backup has every earlier point. | Up to six are restored in each run that makes them, and judged as queries; `changes` |
| A copy that is fed only by changes is whole. | Four mirrors in every run of `promisecheck`; `changes` |
| None of the six promises depends on a clock. | `two-clocks`, `clocks-ahead`, `all-clocks` |
| A lost zone costs nothing, and with five zones nor does one more machine. | `three-zones`, `five-zones`; `zone-and-a-reboot` |
| All of it holds over TLS, and while credentials change. | `tls`, `tls-gateway` |
| With unique ids a reading has one value, and an increase that is not estimated is what was used. | `ids`; `wrong-total` in `meterlab` |
| Readings that slow clocks leave out of a total, or of last readings, are marked. | `all-clocks` |
| Answers are as right while nodes space out their readers. | `throng` |
| A flood of handshakes from one address fails no other's writes. | `handshakes` |
| The last release's folders and backups open whole, and its manual's examples run. | `upgrade`, `examples` |
| Rights, import, copied folders, accepted losses and `purge` | The 133 scripts of `finds`, which are not recorded runs |

Nothing here checks the target rates or the O(log N) hops, which [are measured apart](../docs/reference/scaling.md). Nor does it check S3 under faults, or real power loss.

### Wrong clocks without setting one

Go reads the time without the C library, so a preloaded library cannot change it. A time namespace shifts only the monotonic clock.
A flag in the product would miss every call that did not go through it. So the check builds the unchanged product over an edited copy of two of Go's own files.
It requires that the nodes' HTTP replies bear the wrong date.

## Runs before 95adf3b3

These shared five cores with each other, and at times with the whole suite. Their verdicts on service mean little.

| commit | check | result |
|---|---|---|
| 52149b28 | `zone-and-a-reboot`, `five-zones`, `upgrade` | Passed. |
| 52149b28 | `churn`, starved | **Thousands of calls failed.** It was stopped before its last read. |
| 52149b28 | `tls-gateway`, starved | **71 `no-service`.** |
| 52149b28 | `two-clocks`, starved | **375 last readings missing**, 956 `no-service`, 11 `slow-refusal` and 136 `garbled`. Retention was up to a minute late, which showed as 1,960 `outlived`, 1,440 `wrong-summary`, 56 `ghost-name` and, we think, one `wrong-total`. |
| 52149b28 | `two-clocks` again | **16 `garbled`**, 14 of them owed service. Those that we read were the checker's own mistake. Retention was on time, as it was in a trial with one slow clock, so we blame the starving. |
| 52149b28 | `clocks-ahead` | **One summary refused.** |
| 52149b28 | `all-clocks`, starved | **12,468 points missing from last readings, and 13 `wrong-total`**, which go by most clocks and were sent by mistake. 8 `garbled`, 2,827 `no-service`, 30 `slow-refusal`. |
| 52149b28 | `all-clocks`, without those | **Seven summaries refused.** |
| 52149b28 | 3,200 simulator seeds | **One failed:** 7130083 with `--join`, on service. |
| f471c573 | `changes` | **A pull lacked a moving reading.** |
| f471c573 | `shard-1`, `shard-3` | **Failed**, because the new mirrors asked HTTP and Go for different feeders. Two earlier tries were stopped by other mistakes in them. |
| 788cbf3a | `changes`, `couriers`, `slow-disk` | Passed. |
| 788cbf3a | `shard-1` | **2 `stale`,** in a mirror. |
| 788cbf3a | `two-clocks` | **One last reading missing, and eight queries refused.** |
| 788cbf3a | `three-zones` | **25 `no-service`,** the new fault's mistake: it owed service after three seats had been down at once. |
| 788cbf3a | `resize` | **One write timed out**, while three disks took 700 ms a sync. |
| 788cbf3a | About 3,900 simulator seeds | **Three failed,** all with `--join`: 4344968506 with a wrong value, 6449690975 on service, and 6449690992 with a node that did not finish leaving. |
| e4f0a365 | `shard-2`, `shard-4`, `shard-5`, `tls`, `three-zones`, `changes`, `plans` | Passed. These and the next three shared 20 cores with other work. |
| e4f0a365 | `clocks-ahead` | **2 `no-service`:** two reads waited on one keeper that was behind. |
| e4f0a365 | `churn` | **2,033 of 113,534 calls failed,** all in its last two minutes. No wrong answer. |
| e4f0a365 | `finds` | 130 behaved, **the flood over HTTP failed**, and two could not tell. |

Three of the new runs were corrected after they had failed, as the table says. A second model agreed, from a description and not from the code.
One correction leaves a gap: no expired correction goes to a gateway in a body with and without feeders.

### What they found

| find | outcome |
|---|---|
| Last readings lacked an acknowledged one if the asker's clock was up to 2 s slow, or its timers were slow too, or two slow clocks outvoted the only other. | Mended. |
| A node whose clock was months ahead refused a summary with no `to`. | Mended. |
| A pull lacked a reading that left the empty feeder meanwhile. Reading the code suggested it. A first trial of 400 moves missed it, and a denser one showed it in its 35th pull. | Mended. |
| A copy kept a value that had been corrected before the pull, if the correction was deleted during it. Only the mirrors in the fault run showed that. | Mended. |
| With unique ids, the earlier of two values in one batch could win. | Mended. |
| A split and a full retry table left a write's outcome unknown (seed 7130083). | Mended. |
| A total goes by the median clock, so it ends early, with no mark, if most of those that answer are slow. So do last readings, if three are. | The manual defines them so. |
| A node with no seat never finished leaving (seed 6449690992). | [Mended](zones.md#a-leave-that-never-ended). |
| Seed 6449690975 | [The simulator's mistake](owed-service.md). |

## The check of 95adf3b3

One run of `final-check` with seed 800, on 30 cores, with the checks side by side. None was repeated. Only `finds`, `upgrade` and `meterlab` used a real disk; the others' folders and disk images were in memory.

| check | result |
|---|---|
| `shard-1` to `shard-12`: 71 faults | Eleven were clean. **In `shard-8`, one `node forget` failed,** saying that no range had a seat on that node. It had been dead for 6 s, so repair had probably replaced it. |
| `gateway`, `couriers`, `tls`, `tls-gateway`, `all-clocks`, `plans` | Clean. |
| `five-zones` | **205 `no-service`,** as below. |
| `two-clocks` | **9 `no-service`.** Those that we read were settings of the retention, with two clocks wrong and two nodes down. They said that it was set and late, as the manual describes. |
| `clocks-ahead` | **Two calls failed.** A summary with no `to` had too many buckets, with every clock years ahead. A pull's connection was closed, which is not explained. |
| `upgrade`, from abbebab | Passed, after clean stops and after a crash, with eight backups. |
| `changes` | Four parts passed. **The fifth could not tell:** it damaged the only manifest by chance, and the next backup refused that place by name. |
| `finds` | 131 behaved, and none showed a bug. **Two could not tell:** one lacks Telegraf, and one no longer reaches its trigger, nor did it at 22b4274. |
| `churn`, `resize`, `slow-disk`, `zone-and-a-reboot` | Passed. |
| `meterlab check --erase` | No wrong answer. **29 `no-service`.** Those that it printed were writes, in or after overloads with nodes down, and with two disks full. |
| The README's demo, on a fresh clone | It started and answered. |
| The simulator | **2 of 20,000 seeds failed:** 6522455514 as below, and 80015050 on service. In 80015050, both keepers that were left were behind with the log. |
| `three-zones` | Clean. |

**Five zones did not keep their promise of service.** While one zone and one more machine were paused, repair gave that machine's seat to a zone that already had one. The range was still so about 50 s after all had returned.
That zone was then lost and one more machine crashed, and the range stopped until the zone came back. No point was lost.

**Seed 6522455514, with `--join`, gave two values for one reading under unique ids.** A query by meter overlapped the reading's delete under one feeder and a new write under another, and gave both. We read that from the trace, and did not inspect what was stored.

## While that was mended

Unless a row says that its cores were quiet, it shared them with the whole suite, on 32 cores with a load of 60 to 240.

| commit | check | result |
|---|---|---|
| 95adf3b3 | The controls of `finds`; its script with Telegraf; `examples` | All 133 behaved. Telegraf lost nothing. All 57 examples that work with abbebab still do; six more need a prompt, a new folder or an empty cluster, and fail alike with both. |
| 95adf3b3 | The two scripts that could not tell | Both pass, now that their triggers are certain. The one in `finds` took three tries at that, and still shows its bug at 5a2adf5. |
| 95adf3b3, 966258be | `ids` | Clean, so it is too coarse for the race of seed 6522455514. **Its first run failed** by two mistakes of its own: a wrong path, and counting SQL's row for each feeder as a repeat. |
| d46c6303 | The README's test command, on a fresh clone, at low priority, with nothing but Go on the `PATH` | **Failed.** One test needed Python, and six the system's own tools. **Ten failed on service or on timing,** while nodes stood still for seconds. **One hung,** waiting with no limit for a message that never came. |
| 6b63188a | The README's demo, and the first seven of those tests, with Go and the system's tools | Passed, with Python's skipped. The whole command was not run so again. |
| d46c6303 | The tests of `transport`, 64 times | **One failed:** a broken pipe was reported in place of its cause. Mended, as is the hang. |
| 95adf3b3, 966258be | `handshakes` | **Failed.** A steady flood from one address filled the kernel's backlog, so no line in the node grew long. A collector elsewhere needed 4 to 7 s for a connection. |
| b25f45da | `handshakes` | Passed, in 0.6 s at most. **Beside a flood from 100 addresses a connection still takes up to 7 s.** |
| 966258be | `all-clocks`, with totals and open-ended last readings | Clean. |
| 966258be | By hand: 256 totals and increases with all clocks 6 hours, 20 days and 3 years slow | No reading was left out unmarked. **But if none is dated after the slow present, holds still end there with no mark.** The nodes cannot tell that from a question about the future. |
| 9bbe7a14 with 59f129aa, quiet | `five-zones`, `three-zones`, `two-clocks`, `clocks-ahead`, `shard-8`, `changes`, 3,000 seeds | Clean. |
| The same, quiet at first | `meterlab check --erase`, seed 910 | **1,170 `no-service`,** and no wrong answer. One was the client's gate again. The others came in the last six minutes, when nodes were often held up. We cannot tell other work from the run's own there. |
| e79e2bec | `couriers`, `throng`, 1,500 seeds with `--gather` or `--carry` | Clean. `throng` did not yet reach the pauses of following. At b25f45da it did, and was clean. |
| e79e2bec | `gateway` | **1,112 `no-service` and 15 `slow-refusal`,** from the minute at which the suite started on its cores. No wrong answer. |

## The last commit: cf2432f8

One run of `final-check` with seed 950, on 32 cores, with every folder and disk image in memory. Nothing was repeated. **No reading was lost and no answer was wrong, but the run is not clean.**
From its fifteenth minute the whole suite ran on the same cores at a higher priority, with a load of up to 300. The checks that met that are called starved here.

| check | result |
|---|---|
| `finds` | All 133 behaved, with Telegraf. |
| `upgrade`, `examples`, `changes`, `ids`, `plans`, `handshakes`, `slow-disk` | Passed. |
| `gateway`, `throng`, `tls`, `tls-gateway`, `five-zones`, `two-clocks`, `clocks-ahead`, `all-clocks` | Clean. |
| `shard-1` to `shard-6`, and `shard-11` | Clean. |
| `couriers` | **One `no-service`:** a gathered write timed out, which had begun 5.3 s into a bridged partition. |
| `meterlab check --erase`, on four cores of its own | **123 `no-service`,** of 334,485 owed calls. All but two came in the last four minutes, and 79 within ten seconds while three nodes were down. |
| `shard-7`, `-8`, `-9`, `-10` and `-12`, starved | **21, 1,994, 2,219, 2,334 and 1,388 `no-service`,** and 935 `slow-refusal` in all. |
| `three-zones`, starved | **2,172 `no-service` and 272 `slow-refusal`.** No call failed in the three faults before the suite began. |
| `churn`, starved | **64,395 calls failed, and `status` did not become healthy.** It said that no seat of some ranges answered, while their nodes were still being held up. All 91 million points were then read back. |
| `resize`, starved | **31,437 calls and a leave failed.** All 28 million points were read back. |
| `zone-and-a-reboot` | Passed. |
| The simulator | None of 20,000 seeds failed. |

So service is not shown at this commit for 29 of the 71 faults, three zones, or two of the scale scripts. Starving is the likely cause, since those recorded runs' nodes logged no hold-up before the suite began. Only a run on quiet cores could show it.
