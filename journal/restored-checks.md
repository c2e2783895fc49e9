# Restored checks

A model that read the changes from abbebab to a8378ce3 listed checks that had been loosened. Another put each back, or added a twin. Its own changes have had no outside reader.

## In the repository

| loosened | now | result |
|---|---|---|
| The flood test added rounds until it passed. | Ten rounds, and the same 90% | 101 to 130% in six runs on four cores. Single rounds on two gave 89 to 161%. |
| Three seats down, corrupt blocks and repair paused the balancer. | `TestFaultsAmidSplitsAndMovesLoseNothing` strikes at the first splits, under load. | Its five cases passed five times each. |
| No test on processes had offered files. | `TestReplacedNodeOffersItsFilesAndKeepsItsRangesWhole`. It does not count the bytes copied. | 7 of 7 |
| CI's faults met no gateway, and counted no offers. | `TestShortFaultRun` adds load through a gateway that dies in its blackout, and requires 20 offers after that. | Passed once, with 797. |
| Storms never had a large cluster's pace. | Half of the courier seeds have it. Their crews are still made by hand. | Passed |
| Storms had no log reserves. | `sim --reserves`, and 30 such seeds, in which five reserves must be taken | Passed |
| Retention and plain deletes were a third rarer, and half of the seeds lacked fast timers. | `TestPlainErasingSeeds` has the old mix, for 30 seeds. | Passed |
| `sim --ids` owed no service in a lull. | It does. | 99 of 100 seeds; see the next row |
| The simulator's queries did not watch for moving readings. | They do. In runs whose meters can change feeder, a check of service that is refused for that reads again unwatched, so a false refusal passes there. | Seed 45 of `--ids` showed the need for that. |
| The stories of full heads paused the balancer. | An unpaused twin bounds every node's heads throughout. | Passed |
| A story of a full disk had gained a wait. | A twin requires service with the old timing. | Passed its eight seeds |
| A story of salvage accepted a loss of the directory. | It fails if a whole copy was left. | Passed |
| Moved nodes had only to count "at least" so many. | The count is exact. | Four layouts failed. The test's rule had forgotten that seats remember the spares that stayed. |
| A replaced copy once showed after its replacement had been seen. | d9c33efc had mended that, and the note was stale. | `TestAnUnpaidDebtLetsNoQueryOrDeleteTell` pins it, and fails all eight seeds if scans do not wait for debts. |

Four stories still hold moves for balance, or wait out splits, since they arrange who has which seat: `TestAKeeperThatFlushesTooSlowlyIsReplaced`, `TestAKeeperThatCrashesAfterEachStartIsReplaced`,
`TestALearnerCountsNoSeatThatHasSinceRestarted`, and that of sleeping ranges in `shipped_test.go`. On processes, CI still has no couriers, no spaced scans and no rows of files.

## The independent checks

[The patch](../experiments/adapted-checks) lists the changes. These runs were of commit cc0efeb6, with seed 4100, on two to four shared cores.

| check | result |
|---|---|
| `doctor` | **One `no-service`:** a read of all feeders was refused as refiled, with no node down. The checker **missed four corruptions**, because mirrors read after the final reads and so it found no point to corrupt. Mended, it caught all 48 in the same record. |
| `all-clocks`, with totals and last readings | **One `wrong-total`**, among 2,382 rows. An open-ended total had no row for one channel, while its other channels' rows were all estimated. We infer that the present was before its window, and that no reading of that channel was later: the [known issue](../docs/known-issues.md) of clocks that are slow together. The rule stays. 27 estimated rows needed the new bounds, and kept them. |
| `couriers`, at a large cluster's pace | Clean. All 4,253 calls amid short pauses succeeded. |
| The script of expired points, and its control | Both exit 0. |
| `recordcheck`, `drain-two` | Clean |
| `modelcheck` | **12 wrong increases.** Each first differs by an extra row with a sum and a count of 0. We think that those are the marked rows which 6259c352 added, and that its model is out of date. It is not adapted. |
| `storecheck` | **Failed.** With two keepers down, a total got "no answer" from the third for about 90 s. Its client has a patience of 1 s, so we suspect a slow scan on two cores, but did not trace it. The same seed was clean at b5ddab3f, which does not show that it is mended. |
| `skip-directory` | **One `no-service`**, as in `doctor`. **One `needless-mark`**, just after a blackout: an even meter's first bucket had the right figure, and was estimated. Not traced. |
| `udp-lossy` | **One `needless-mark`:** a total that took 7.5 s had the right figure, with all 47 meters estimated where at most 21 may be. Not traced. |

Not run: `udp-closed`, `udp-one-way`, `heavy`, and the seven large scale scripts. In these runs 48 to 82% of the rows of totals had one right answer; the checker now requires a quarter.

## Others' changes to tests

The same model read every change that took lines from a test between da8a36c1 and 558ca2c0. It had written none of them, and ran none for this. All are as strict or stricter, but for these. The looser ones [have since been restored](changed-tests.md#since-a8378ce3).

| test | difference |
|---|---|
| `TestTheWaitForSlowKeepersEnds` | **Looser.** With every node silent, a query had to fail in 3 s, and now takes 30. The old limit holds only if the witnesses answer. That is the price of serving keepers that are only slow. |
| `TestAFreshConsentStandsAmongManyDeletesOfBusyKeys` | **Asks less** than its known bug did: each ticket must stand until the next call, not one for three holds. Nothing in it waits out a hold. |
| `TestVersion4ReplaysAsItDidAndVersion5EndsItsFalseTurns` | **Looser** for the empty feeder: it is given an audit first, and any stamp will do. |
| `TestAQueryOfTheWholeFleetKeepsEveryMachineAtWork` | Stricter than at da8a36c1, but one increase still has a pass more than at a8378ce3. |
| `TestABlindDeleteUncoversNoCopy` | As before, any error of the delete counts as the refusal. That matters more now that it passes the test. |
| `kill-all-forget-one`, `TestNodeThatMissedAMoveIsToldTheStepThatWorks` | They now say that the disks are current, as the product requires. Their checks are the same. |
| `TestJustAfterAMoveTwoLossesAndTheOldSeatStopARangeAndLoseNothing`, `TestAWriteThatAProxyHeldUpCountsFromItsArrival` | The same outcome is required, and now called a known bug. |
| `TestALeaderOfVersion4HidesNoCorrection`, which is new | Its case of the finish now waits for that order, and changes leader. **Its last read may now be repeated** in all four cases. The value is judged as before. |

## An outside reading

A model that wrote none of the restored checks read them. One thing is looser: a storm's query that ends in `ErrMoved` is no longer checked for completeness.

It also decoded the records of `skip-directory` and `udp-lossy`. Both marks were made while the declarations could not be read, or just after, when the manual has every figure estimated.

## The failures, traced

A third model, which wrote no fix, did the rest of this page. Its runs were of 2271a1dc, on four busy cores, unless a row says otherwise.

| check | cause | now |
|---|---|---|
| `modelcheck` | Its model lacked the marked rows of 0. All 12 differences of a new run were those. | It requires them, and `estimated` in each bucket of such a step. Seeds 4100, 1 and 3 were clean, and a8378ce3 fails it 10 times in a minute. With `-outage 3` it failed twice more, until a gap counted as a reading for just the meters that the query can see. |
| `needless-mark` | The manual of a8378ce3 has every figure estimated while the settings' range is down. | Probes read the declarations by each way in. A wholly marked answer is excused if none succeeded by its way during the call, and faults had harmed its asker or three nodes. Two runs excused 2 rows, and still failed 7 that [outlasted an outage](bugs/total-after-a-blackout-is-estimated.md). |
| `promisecheck`, anew | **8,814 `invented` points.** The machine's time of day had stepped 13 s forward, and the checker counted from the run's start, so last readings seemed to lie ahead. | It records such steps. With them put into that record, none is left. |
| `storecheck` | A feeder's increase got no frame from a live keeper within its `Patience` of 1 s. Frames are cut by points, and 60,000 readings of noise take 0.85 s of CPU where rising ones take 0.01. At a8378ce3 they take 0.63. | It names the calls that it repeats, and has the same limits. It was clean twice, after 51 and 6 repeats, so slow cores can fail it again. |
| The script `k50` | It needs cores that are 40% idle, and had shared them. | On four idle ones it exits 0. None of 121 writes failed, but the slowest took 3.4 s of its 3.5. |
| The script of InfluxDB's JavaScript client | The library was missing. | It and its control exit 0. |

With these changes a run of `doctor` was clean at bb7dc58b, and caught all 47 corruptions. That flag cannot go with `short-retention`: it finds no lasting point to corrupt, and reports six misses.

## Fixes taken out

Many tests had never been seen to fail. We took out 31 fixes or parts of them, one at a time, and ran the test that the journal names. Each failed or hung, but for these.

| part | its test | now |
|---|---|---|
| Counting savepoints | **Passed.** Its one long message was refused for its own size. | It also sends them one at a time, and fails. |
| Proposing a checkpoint for an oversized snapshot | **Passed.** It asked only the predicate. | It goes through the leader's step, and fails. |
| Advising no loss for a silent keeper | There was none. | `TestASilentKeeperIsNoReasonToAcceptALoss` fails. |

The test of payers' memory still has only the shares. Nothing shows that a node's jobs take them.

## Repeated runs

The 28 tests that `tests/` gained between da8a36c1 and 2271a1dc, and 17 recent ones of other packages, ran 20 times each on four busy cores. None failed.
