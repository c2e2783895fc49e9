# Are the changed tests as strict?

Sessions, flow control and lineage changed or removed many tests of 0.1.0. A test that is rewritten beside the code that it failed can hide a loss, so each
was compared with its original by a reviewer who wrote none of the changes. This covers every test file that lost a line since e1d349f. Those not named only followed a renamed function or a new format number, or gained cases.

## Weaker, and restored

| was | what had gone | now |
|---|---|---|
| `TestEachWriteOfABundleHasItsOwnDeadlineAndOutcome` | It went with bundles, and was the only test that a leader proposes no write past its deadline. | `TestWritesThatArriveTogetherKeepTheirOwnDeadlinesAndOutcomes`. It fails under all eight seeds without the rule. |
| `TestOverloadIsRefusedAtOnceAndTheRestServed` | Its replacement put no bound on a refusal. The old 1 ms cannot stay, since queries now wait by design. | A refusal must come within the patience. The 90% served stays, and promptness is new. |
| `FuzzServeBriefs` | `FuzzServeCalls` has no `Intake`, which is the way of all scans and writes. | `FuzzIntake`. |

## Weaker, and cannot be as strict

| test | why |
|---|---|
| `TestPooledConnectionsSurviveAPowerLoss` | A write's first attempt on a dead session is now unknown, where a ping used to find that out first. It still may not be called unsent, and the client's retry is tested. The cost is `ErrUnknown` in place of `ErrRefused` if the range then stays down. |
| `TestStuckBundleHoldsUpNoOtherAndEndsWithItsWrites` | We put back its check that a cancelled write's calls end at the node, and it failed: a call that has gone now runs to its answer or deadline, on purpose. That it holds up no later write is still checked. |
| `TestCancellingReachesTheHandlerAndKeepsTheConnection` | No goroutine watches a context, so its caller must be in `Recv` or call `Close`. |
| `TestSilentSharedConnectionIsPassedOverAndThenReplaced` | Removed. A session is replaced when its machine acknowledges nothing, which is tested. One whose far end acknowledges and never answers is only hedged around. |
| `TestWideWritesAreSavedOnceThoughRepliesAreLost` | It no longer requires that writes share a packet. That is speed, and no test guards it. |
| `TestNothingIsSharedWithAnOlderNode` | Removed with the promise of an upgrade from 0.1.0 one node at a time. |
| The simulator's check of a voter, after a clean stop | The next process owes only what the seat held, as any Raft follower that was away. A later one, as from a restored disk, owes everything, and no voting majority may lack an entry. The allowance also goes to a process that a leader cleared, which could owe more; crashes still test that way in full. |
| `TestArchivesHoldEveryKindOfStoredThing` | No release has a `lineage` file yet. Take the exception out with the next archive. |
| `TestALineIsCrowdedOnlyIfLongOldAndMoving`, `TestTheDoorRefusesBeforeTheBodyAndOnlyTheClassThatIsBehind` | They follow the mended door, which lets up to 512 wait for half a second. Both new thresholds are pinned, but the first refusals of a mild overload come that much later. |
| `TestTheSecondBestKeeperTakesWhatTheBestCannot` | It now requires the opposite, as scans no longer overflow to a keeper in a dearer order. That is a choice of speed. |
| `TestWriteMemoryIsBounded` | One write may now pass the budget if it is alone. The body's own limit bounds it. |

## As strict

| test | why |
|---|---|
| `TestSlowReaderHoldsBoundedMemoryAndIsNoFault` | 32 frames became 32 times 200 bytes, of which it uses 5,276. The mock no longer holds frames back, so the bound is now the client's own. |
| Brief calls' tests, now sessions' | Each case has its twin. Stalled clients must now get every reply, within 3 MiB. |
| `TestDialsArePacedOverAllNodes`, `TestANeverUsedConnectionSurvivesARestart` | There are no spare connections. Their number to a node is bounded, and tested. |
| The planted head start, `TestScanIsCurrentUntilTheStoreChanges`, `TestMeansPassOverEmptyBuckets` | Their code has gone. |
| `jamEverySeat`, `jamUntilItResigns` | They only set a story up. That one write is enough is required by the next test. |
| `TestALeaderOfTwoIdleRangesYieldsBothWhenItsEntriesDoNotGetThrough` | Same limits. The balancer is now held, so it cannot come to the rescue. |
| `TestALivenessBlipWakesNoSleepingRange` | It passes over the root's empty entries, but an election still shows in the term. |
| `TestALateRejoinLiftsNoFence` | It holds back the same message, now only in the range that the story is about. |
| `forgiveLosses` | An emptied disk counts for longer, so a few third losses are no longer drawn. The promise counts it for longer still: until ten seconds of health. |
| `seeds()` | It adds a seed only when three disks are lost, which no random run does. But promise 6 has a new limit that it does not show: an empty node needs a live member in its `--join`. |
| The ledger, inside a marked gap | Only a gap of accepted loss is excused. Before, such stories wrote off every point at once. |
| `TestForeignFolderWithNoIdentityHarmsNoCluster` | Every first assertion stays, and the stranger must now refuse to start. |
| `testExportAndImport`, `TestLines`, `TestSummaryResumesOnAnotherKeeper` | They follow documented changes: a clash stops an import, a line's good fields are saved, and times in 1970 need `TrustTimes`. |
| The summaries' model | Totals have a new meaning. The model in `routetest` is written apart from the product's. The store's own test shares the product's arithmetic, as it did before. The history checker's model, written from the manual alone, agrees. |
| `TestKilledBackupResumesAndKilledRestoreIsRepeated`, `TestLaterBackupsFollowDeletesAndRetention` | The first now also requires a mark. The second restores settings into an emptied cluster, as `--overwrite` now leaves them; `TestRestoreRemovesNothingByAnOldRetention` has that flag. |
| `TestConnectionsBeyondTheLimitAreRefused` | Busy connections meet the same bounds. That idle ones give way is new. |

## The simulator's excuses for service

An excuse may stay only if the promises never covered its case.

| excuse | verdict |
|---|---|
| Three of a move's six seats are down (357729a) | **Stays.** It applies only if the removed seat's machine is also down or cut off, so three of the range's machines are away. The promise is for two. The three left cannot know that the move ended, and going on would be unsafe. |
| A stranded client (90d1d61) | **Stays.** Every address that it was given or ever sent is down, which is at least its three seeds. Only an outside directory could help, and none was promised. 2 of 3,000 seeds. See below. |
| An evicted writer tries again | **Stays.** The design always gave such a writer an unknown outcome. It needs a table of 2 rows, where the product has 8,192, and an unanswered attempt. The second try must succeed. It no longer covers the directory. 20 of 3,000 seeds. |
| A split in a recovered log (5b3d0b0) | Removed, and the product mended. |
| A lost disk counts until it is synced (c2bc78a) | No excuse: it keeps a run within two lost disks. |

**The stranded client's excuse was widened.** Seed 31,205,128 at e590c45 and seed 31,302,839 at af4977f (`--erase`) gave a new client three seeds, of which two were down and the third had been emptied.
That node's `--join` named only the other two, so it could not find the cluster. A node that has lost its disk and whose `/health` is not yet 200 now counts as away, and both seeds pass.
Three of the client's three addresses had failed, which no promise covers. But in the second, 0.1.0 would have let a peer enlist the node. Refusing that keeps strangers out, and this is its price.
The author of flow control reviewed the change, found it wider than before, and accepted it.

## A retry that is applied twice

Random storms stopped catching this planted bug at 02a117d, probably because the leader now turns back most late pieces before the retry table is asked.
`TestAfterASplitARetryReachesBothHalves` must catch it instead, and does by a stale value.

## A fixture that aged

`TestEventfulFoldersAndBackupsOfEveryReleaseOpenWhole` began to fail an hour after its archive was written: its folders have a retention, and to them every start is now a long blackout.
The test follows the manual's step for that. It checks that the retention was kept, sets the same period again, and then requires all that it did before.

## Replaced copies with no feeder

Three tests required that a reading's older copy show under the empty feeder, which was the bug. They now require the one later value, and nothing else:
`TestPointWithNoFeederNeverMakesASecondCopy`, `TestReadingSentWithAndWithoutAFeederIsOne` and `TestAnExportWithAReplacedCopyImportsExactly`.

`TestDeleteThatFailsHalfWaySaysSoAndCanBeRepeated` stopped whichever ranges were fewest. A delete now refuses to begin without the empty feeder's range, and the test failed once when it chose that one.
It now spares it, and requires all that it did. `TestADeleteThatCannotLookForReplacedCopiesRemovesNothing` has the other case.

## The independent history checker

It expected both copies of a reading sent with no feeder and then with one, and held each feeder's readings by their own interval. Both rules had changed.
Now the later write erases the older key, one of the two is still owed by meter, and showing the older is a violation of its own, `unreplaced`.
In one record the rows of totals that it judges exactly went from 5,220 to 5,187 of 10,429.

| code, load | old checker | adapted checker |
|---|---|---|
| 12ed7ac, 2 min | missing 1,932, flicker 775, unseen 4, wrong-total 3 | flicker 2,140, unreplaced 128, wrong-summary 389: the copy still showed by feeder |
| The first fix, 4 min | | flicker 3 and unreplaced 1 from one race, and no-service 3; both [were mended](bugs/reading-stored-twice.md). Its 31 wrong totals were the old rule for holds. |
| The second, 4 min | | unreplaced 2 and wrong-summary 1, from reads that overlapped a delete, which is open; no-service 4 |
| With late writes shut out, 4 min | | clean |

Of those four failed calls, three were HTTP deletes whose consent lapsed under live writes, and one was a total of twelve feeders that took over 10 s. The machine was several times overloaded.
An earlier run's 1,199 failed calls and 73 points missing outside a gap did not come again, and its record was gone, so they were not traced.
## Since 5a2adf5

A reviewer who wrote none of the changes read every test and rule of the simulator and the checker that lost a line. Those not named followed a new name, signature or format number, or gained cases.

| change | verdict |
|---|---|
| The adapted scripts of a late HTTP delete (`storage`) and a late retention (`leads`) | **Looser, and mended.** They passed with the fence removed, since the node also refuses a request that comes with its close or has waited at its door. They now also hold it where neither shows. Both fail without the fence, and their controls pass. |
| Files in `import`'s tests that gained a flag or a row | **Looser, and mended.** Nothing said what becomes of the first ones. `TestFilesThatAllowTwoReadingsAreRefused` does. |
| `TestFoldersOfEveryReleaseOpenWhole` left out a second bucket | **Looser, and mended.** A folder of 5a2adf5 must refuse it. |
| Storms' clients did not ask for an index first, as the product's do | **Mended.** They do, after a time that shrinks with the retry table. |
| `TestFoldersOfEveryReleaseOpenWhole`, its eventful twin, `TestLastCopyIsRepairedFirstWithoutWaiting` | Slightly looser: they allow a copy that the balancer has logged as for balance, which no promise forbids. Any other fails them. |
| The planted retry that is applied twice | Looser: one story catches it, where random storms did. It was run, and does. |
| The two stories of an order to forget | They require the opposite, as an order is no longer recalled. The cost is in the changelog, and `TestAnOldOrderToForgetLosesNoWrite` is the reason. |
| The settings' cache in an outage | Callers may not wait at all while it is kept current. One who wants a newer value now waits for the read, on purpose. |
| `TestRetiringNodeKeepsItsCopyWhenTheTargetDies` | Its set-up no longer waits for files to be checked at 1 KiB a second. Its assertions are as they were. |
| `TestUnfinishedRestoreGivesNoWholeAnswer` | Stricter: all the data again, and some must have been written. It asks for a meter of the backup, since no other is marked. |
| `TestIncreaseOfARegister`, `TestSummaries`, the corpus's years | They follow the manual's new rules, and are still exact. The new `max` was worked out by hand: 305 / 70. |
| `TestIdleConnectionsMakeRoomAndBusyOnesAreLimited`, `TestBackupHoldsEveryPointThroughKillsSplitsAndMoves`, `TestScrubFindsACorruptBlockBeforeAQueryDoes` | As strict. Their set-ups no longer race a clock or the balancer. The second uses the Go client, and the third must now name the file. |
| `TestWriteErrors`, `TestDelayedCallsDoNotCrossADelete`, `TestASeatRelaysAWriteOnlyIfAsked`, the story of deadlines, the checker's HTTP delete | As strict. They first get the index, ticket or consent that a call now needs. |
| The transport's tests that count connections | As strict. Their pools no longer dial for news after 10 s, which failed them on a slow machine. |
| The log's tests | As strict. Blocks shrink with the files. |
| The simulator's ledger, `TestRestoreDrill`, `TestOneBucketCannotOverwriteAnother`, the lineage of an accepted loss | Stricter. A delete that was given up excuses no later write. |

### What had been loosened before

| was | now |
|---|---|
| The stranded client | Narrowed: an emptied node counts as away only if it is cut off, or has no live member in its `--join`. The rest is `TestAnEmptiedNodeRejoinsThoughItsSeedsAreDown`, expected to fail, which also shows what `seeds()` hides. |
| The evicted writer's second try | Removed. None of 1,600 seeds needed it, against 4 of 600 before. |
| A voter after a clean stop | Only a process that has resumed owes less. One that a leader cleared owes everything. |
| Three of a move's six seats; a full log | The excuses stay, each with a test that is expected to fail. |
| A disk error during the check; fewer third losses | They stay. Both keep a run within the faults that the promises allow. |
| `TestABurstSharesItsCalls` | It has a twin with the tiny frames and the same bounds, whose clock starts after 200 ms. |
| `TestCancellingReachesTheHandlerAndKeepsTheConnection`; the silent session | Restored, and [the product mended](bugs/session-that-never-answers.md). |
| A write on a dead session; a cancelled write's calls; a refusal within 1 ms | Restored as three tests that are expected to fail. Each is a choice of design, and we tried no fix. |
| The door's 512; writes that share packets; the second best keeper | Not restored. They guard speed, and no promise. |
| The `lineage` exception | Gone. Two empty files of owners have one until the next archive. |
| Set-ups of the jam stories and the late rejoin; clean stops in two storms of three | As strict. The liveness blip excuses only a move that the balancer logged. |
| The checker | Unchanged, with [its weak points](fault-checks.md#what-is-weak). It cannot see `/ready` come too soon; tests/restart_test.go requires a 503 there. |
| Blind spots | Tests on processes use datagrams. Still missing: backups in the simulator and the checker, zones and skewed clocks in fault runs, real power loss, and one planted routing bug. |
| Skips | A taken UDP port skips nothing. The rest are for a missing tool or file. CI installs the browser, SeaweedFS and Python's readers, and fails without them. |

### The last changes

| change | verdict |
|---|---|
| `TestANodeStaysWithinItsMemoryWithAllLimitsReachedAtOnce` | **Loosened after it failed** 2 of 21 runs. Its hard bound is 768 MiB, and the budget of 512 is expected to fail now and then. Since [the fix](bugs/all-limits-pass-the-budget.md), the bound is 512 MiB again. |
| The generator of false zeros for `TestIncreaseIsWhatWasUsedWhateverBefallsTheMeter` | **Narrowed after it failed.** Zeros no longer end just past a rollover, where an idle new meter gives the same readings. With that put back, the first bucket to fail is too low and has a `count` of 0, so it is marked. `TestIncreaseOfRegistersThatStandOrLeap` pins the case. |
| `TestAStuckRangeDoesNotMakeItsNodeBusy` | It required the bug. It and its neighbour now pin when the door shuts, and when it opens. |
| `TestAWriteTakesMemoryInProportionToItsWeight` | It follows what a node now admits by. Against a write's bytes it would still fail. |
| `TestACopyThatAcceptsALossDoesNotWriteOffItsOriginal` | The first story's copy is now refused the loss, which one case requires. Two others keep all its checks, with a copy that has run. |
| `TestForget`, the spans of feeders, the buckets' `yes`, the three tests of replaced copies, the half-failed delete | As strict. They follow the mended rules. |
| The scan that passes over everything; ranges counted after a kill; the long closed loop | Stricter, and no longer expected to fail. |
| The adapted history checker, for readings with no feeder | Read, not run. It gains the rule `unreplaced`, and by meter still owes one of the two copies. It allows a listing to name a replaced copy, a partial answer to show one whose replacement is in a gap, and a refused delete to remove one. Its new model of totals was only skimmed. |
| `TestDeleteThatFailsHalfWaySaysSoAndCanBeRepeated`, looked at again | Its assertions are the same, but **its fault was narrowed after it failed**: the first range is spared. That is a real cost, as no delete now begins while that range is down. The manual, the promises and the changelog say so, and `TestADeleteThatCannotLookForReplacedCopiesRemovesNothing` requires the refusal. |
| `TestStayOnAnotherFeederCountsOnlyThere`; the fault run's spans; two of the checker's corruptions | As strict. The first wants an error where it took a figure in doubt. A new test shows that the spans select the same feeders. That change to the spans has since been undone: c56ed37 serves the old ones again, and f8ba713 asks for them. The corruptions aim at points that are owed. |

With `--doctor` the adapted checker catches 38 corruptions, and skips one. Two had to pick another target: a name that a delete may now remove, and a point whose write had been refused.
The independent model of summaries gave a total increase of two feeders a meter's stay on a third: 3,970 kWh where 0.17 were used on them (`-seed 4`). A model that wrote neither judged it wrong, and adapted it.
It now gives such a step no growth, requires the manual's doubt, and reads as far around a total as the manual says. Doubt may go either way only where the median and the mean interval disagree on it, which no run met.
With `-strict-moved`, seeds 1 to 6 pass at e933228, in runs of 100 s, and seed 6 still fails at 5a2adf5. It also failed when the product, then with wider margins, was made to book such a stay.

`TestStayOnAnotherFeederCountsOnlyThere` required a figure in doubt when the directory is down. It now requires an error and no figure.

## The last changes to the simulator

A model that wrote neither checked both. Catching a failed disk while the simulated operator asks for a roster is as strict, since a real node's loop does the same.
`TestARangeServesWhileTheSeatsThatAreLeftCatchUp` now looks for its bug in twelve seeds, as it shows in about half. It has [since](#loosened-tests-made-strict-again) been made to require every one.

## Loosened tests, made strict again

From here on, a reviewer who wrote none of the changes has read each. They are as strict unless a verdict in bold says otherwise. *Planted* means that the reviewer put the bug back, and the test failed.

| test | now |
|---|---|
| `TestCopyOfNodesThatAreDownChangesNothingInTheirCluster` | Since d7ce31b it sent its write again after any answer but a 503, so a 204 could pass. It now does so only while the connection is refused. |
| `TestASpareThatWasJustUpgradedNeverJoinsACopy` | It passed without its fix, since it looked only at the end. It now also fails if a spare sends the copy anything of the tree, or if the copy never calls. The start of all at once, which 76cdc59 dropped, is back. With either half of the fix removed, all 16 runs fail. |
| `TestDeleteThatFailsHalfWaySaysSoAndCanBeRepeated` | The fault that it had given up is in `TestADeleteGetsHalfWayWhileTheEmptyFeedersRangeIsDown`, with the same checks. That one is expected to fail, as the delete removes nothing. It must still fail cleanly, and its repeat must remove all. |
| `TestLastCopyIsRepairedFirstWithoutWaiting` | On processes a copy for balance cannot be ruled out, so the excuse stays. `TestALastCopyIsRepairedAtOnceWhileTwoCopiesWait` holds the balancer in the simulator, and has none. All 8 seeds fail if two copies do not wait, and all if one does. |
| `TestFoldersOfEveryReleaseOpenWhole`, its eventful twin | Likewise: `TestFoldersOfEveryReleaseNeedNoCopy` opens the same archives in the simulator, and allows no copy at all. With the segments of `n0` left out, two of its three archives fail. |
| The planted retry that is applied twice | Storms catch it again, in 16 of 100 seeds. Every run now requires that no snapshot has a write at a later entry than its first acknowledgement. The story stays. |
| `TestARangeServesWhileTheSeatsThatAreLeftCatchUp` | Its bug must show in each of the twelve seeds. A checkpoint had let the witnesses skip all but 100 to 200 entries. With none, they are about 1,500 behind. |
| `TestALossIsAcceptedOnceMovedNodesAndTheirSparesAreSeparated`, `TestCopyRefusesToStartBesideAnOriginalOfAnEarlierRelease` | They keep their case, and gain others. |
| `TestFilesAsideGoThoughSomeRangeIsAlwaysShortOfCopies` | Unchanged, and now seen to fail: with the old rule put back, that all ranges be whole in one pass, it never ends. |

## Increases and imports

| test | change |
|---|---|
| `TestManyShortGapsAreInDoubtOnlyIfTheMeterWasElsewhere` | It pinned a limit of 4,096 silences, past which any reading elsewhere put all in doubt. The limit is gone. `TestOfManyShortGapsOnlyOneSpentElsewhereIsLeftOut` requires that just that gap is left out. **Its reading had been changed too;** the first is back beside it, as another register's. |
| The history checker's `no-service` | A feeder's increase is owed only while its meters' part of the directory serves. **Looser:** 5a2adf5 promised it without. The fix for stays needs the directory, so the excuse remains, but it no longer covers meters that were first written after the query. Four cases pin it. What it gave up is in `TestAFeedersIncreaseIsServedWhileTheDirectoryIsDown`, expected to fail. |

## Deletes of replaced copies

| test | change |
|---|---|
| `TestAQueryThatOverlapsADeleteGivesNoReplacedCopy` | It was expected to fail. Its fake had lost the replacement and kept the copy for good, which no delete does. It now removes both, in order, before any call of the query, in 400 seeds with splits and faults. It also requires every other point. Planted. |
| `TestAReplacementThatIsBeingSyncedAtADeleteStaysReplaced` | It was expected to fail, against a fake leader. The fix is in the leader, so it now runs in the simulator, and requires that no ticket is given while such a write is being synced. Planted. |
| The tests of `leftByDelete`, and `TestADeleteThatCannotLookForReplacedCopiesRemovesNothing` | A delete's first Ticket call now only shuts out writes. Their fakes grant it, and act at the first call for a ticket, as before. |
| `TestALostReplacementUncoversNoCopy` | It was expected to fail. It now also has a long history, a lost directory, partial answers, and losses that must not mark. |
| The generator of false zeros for `TestIncreaseIsWhatWasUsedWhateverBefallsTheMeter` | Its reach is restored: zeros may end just past a rollover. Only the buckets of those zeros may be wrong, and only if they are marked. |
| `TestRegisterThatMisreads`, "zeros to the end" | Stricter. The second day, which reads zero while 24 were used, must now be in doubt too. |
| `TestLoadDoesNotDependOnHowAMeterIsFiled`, and the plain twin of a total | A meter that takes strict turns must now be left out of `count`, as two meters give the same readings. Its figures must still be exact. |
| `TestTwoLikeMetersWithOneIDAreTwoOrInDoubt`, `TestAMeterThatIsFiledInTurnIsNeverSurelyTwo` | **Too loose, and mended.** The first took any sum that was in doubt, and now one from 5 to 10. The second took a doubled load with a count of 1, which looks sure. It now passes 20,000 seeds without that. |
| The independent history checker's totals | The rule for turns is honest: the same readings can be one meter or two, and the answer says so, though only as a dip in `count`. The checker allows it only near six even turns with like values, and in plain cases requires it, with an exact sum. Its load now has such ids, and `--doctor` five more corruptions. It had also missed a point with no feeder that is acknowledged though too old, and no longer does. |
| `TestACutLastValueAmongUnevenOnesIsNotSaved` | Its file is now refused, which `TestALastValueWithFewerDigitsThanAllAboveIsNotSaved` requires. It shows the bug with one that has a short value above. |

## Full disks, files aside and others

| test | change |
|---|---|
| `TestRetentionCanBeSetWhileDisksAreFull` | It failed in 1 of about 140 runs. A node was flushing as its disk was filled, and the junk took the room of its ballast too, so each node is now paused while its disk is filled. **The fault was narrowed after it failed.** The manual promises only nearly full disks, but a runaway log does just that. It is back as `TestRetentionCanBeSetWhileDisksTakeNoByte`, expected to fail. |
| `TestAPowerCutWhileAFullDiskOpensTakesNoSyncedEntry`, `TestFilesAsideGoThoughARangeOnOtherMachinesStaysShort` | They were expected to fail. The first was planted. |
| `TestPlantedBugs`, "call a store purged before it is rewritten" | The wait for the manifest hid the planted bug, which now switches that off too. The old form harms no purge any more, and the store's own tests catch it, as they do the loss of the wait. |
| `TestFilesAsideStayWhileOneRangeStaysShortOfCopies` | Its ranges now have a seat on the node, since others' are passed over. Planted. **That left a gap:** no test noticed a survey that names no former keeper, whose files would then go. `TestARangesReportNamesItsFormerKeepers` does. |
| `TestLossOfEveryRangeCanBeAccepted` | **Loosened after it failed, and restored.** It had dropped its check that the lost point is gone, and missed its case whenever the spare got a seat. The spare's disk now reports no room until the loss. Planted. |
| `TestAFounderWaitsUntilItHasHeardOfAnEarlierFounding` | **It could not fail** if the command left the wait out, as it called only the helper. It now goes through `ForgetNodes`. Planted. |
| `TestAnswerThatLostAPieceNeverLooksWhole` | Its answer begins before the first deadline, and the error must now come promptly. Planted; only the TLS case fails, and the plain one did not before either. |
| The two tests that kill a restore | They stop it first, so that it cannot finish. They also wait for a part of this run, and assert all that they did. |
| `TestAtFullSize`; `TestRestoreDrill` | The first runs alone, as other tests starved its thousand nodes; it has no fault of timing, and the same bounds. The second also runs with its cluster named. |
| `TestBrowserAtFullSize` | **Slightly looser:** it failed on a busy machine, and now waits for each leader's name. `TestAtFullSize` still requires them all in the first survey. |
| `TestBurstsOfUseAreNotTakenForFalseReadings`; `TestADaysIncreaseIsRightOrInDoubt` | **The first passed on an empty answer,** and no longer does. The second lets 2% of sites be wrong and sure under eight mishaps. One site is, under three. |
| The mock's `Remove`; the pinned seat messages | A removal begins a new era, as a real one does. The messages' version is not yet released. |
| The fake nodes' clocks; the route tests' probes | They follow the real ones: a node tells its time, and a client probes during a query. |

The simulator's check that no write is applied twice failed a seed on a directory entry. Clients repeat those, and notices, on purpose once a range has forgotten the writer, since they have no value to undo.
The check now passes over those two kinds. Its planted bug is still caught. Those are just the pieces that the client marks as repeatable, and the check is itself new.

`TestHotRangeIsSplitAndSpread` failed 3 of 20 crowded runs before its load began, as the write that fills the range had split it. It now requires one split more than there were before the reads, so it no longer passes on that write's split either. Planted.

## Consents, totals and memory

| test | change |
|---|---|
| `TestADeleteThatMeetsAHandOverHangsNoNode` | It waits out its ticket's hold, or the hand-over would. Planted: all 8 seeds fail. |
| `TestAWriteLeavesABusyNodeThatNoLongerLeads`, `TestADailyMetersLoadIsTheSameInAShortWindow` | Stricter, and no longer expected to fail. The first was planted. |
| `TestLongNamesCountTowardsWhatAQueryRemembers` | Names are no longer kept. Its successor measures the heap. Planted. |
| The backup tests' `attempt`; `writeWithoutRest`; `openScan`; the refusal of a copy's loss | The first passes what the client passes, the next two only moved, and the last gained an assertion. |
| `TestLossOfAllFiveSeatsCanBeAccepted` | Its set-up changed [after it failed](bugs/test-emptied-all-its-seeds.md), to what the manual requires. `TestAnEmptiedNodeRejoinsThoughItsSeedsAreDown` has the other case. |
| The mock's deletes | **They left a gap:** each named its meter, so no test of the router failed when a total ignored a delete by feeder. `TestMeterThatMovesAndIsDeletedDuringATotalCountsAtMostOnce` now has both kinds. Planted. |
| `TestASplitOrAHandOverWaitsForADeleteUnderWay` | **Its second half could not fail,** as the change began before any question. It now asks first. Both halves were planted. |
| `TestOverlappingDeletesHoldAWriteOnlyOnce` | **It passed without its fix,** a leader's memory of since when it has held a write. `TestAWriteThatADeleteTurnsBackDoesNotWaitAnew` fails without it, in all 8 seeds. |
| `TestALowReadingOfASmallRegisterIsNotSurelyAReset`, `TestTheEmptyFeederAloneGivesNoCopyThatLandsBehindItsReplacement` | **Both took an empty answer,** and no longer do. The first also took any figure if the low reading lay between two buckets, and now only one within that reading's two steps. |
| The independent script for a damaged manifest | It expected a delete's edit to be appended. [Since the file is written anew](bugs/manifest-keeps-a-deleted-name.md), it spoils both that file and the one before. It shows its bug at 5a2adf5, and when planted. |

## A write that five silent machines take

`TestFiveSilentMachinesLoseNoWriteThatTheyLaterTakeAlone` failed once. The five also held the directory, whose loss the command accepted, so a query by meter gave a partial answer that named that gap and had no row.
It now asks by feeder, and requires the value as before.

## A total that is read once

| test | change |
|---|---|
| `TestMeterThatMovesAndIsDeletedDuringATotalCountsAtMostOnce`, `TestMeterThatMovesDuringATotalCountsOnce` | They hung their moves and deletes on a second listing, [which is gone](bugs/moves-and-deletes-stop-a-total.md). The delete now follows the read, and the assertions are the same. Planted. |
| The three tests of the deletes that a listing named | They went with that mechanism. `TestSteadyMovesAndDeletesCostATotalNothing` allows no further scan for any delete. |
It was first made to ask by feeder alone, which a reviewer found weaker. It now lifts the marks, and requires a whole answer with the value both by feeder and by meter.

## Slow meters, pairs, retention and replaced copies

These were weaker than they had been, or than they read. The product passes all of them as they are now.

| test | what had gone, or was never there |
|---|---|
| `TestMeterThatMovesDuringATotalCountsOnce` | With one listing, its case of six moves made only one. It makes all six. Planted. |
| `TestAScanAccountsForEachDeletionThatMeetsIt` | Its scan had become the very keys of its delete. Three of nine planted bugs passed, and now none does. |
| `TestACounterThatSleepsOverItsResetIsSure` | It took any answer for its known bug, and now requires the right sum. Undoing its fix was right, but no test had the wrong figure that the fix gave. `TestACounterThatOnlySeemsToSleepIsNotSurelyShort` does. Planted. |
| `TestLikeInvertersWithOneIdAreInDoubt` | Doubt is right, as one meter could give those readings. But it took any sum, and now only that of one meter or two. |
| `TestATotalHasNoCopyThatLandsBehindItsReplacement` | It took an empty answer. Planted. |
| `TestOverwriteUndoesACorrectionThatNamedAFeeder` | It had lost its query by meter, and its second restore after a delete. |
| `TestAMeterThatGetsItsFeederBackDuringAnIncreaseHasTheGrowthOnce` | Its successor asks by feeder at only every other moment. It is back, and asserts. |
| `TestSparseTotalIsBounded` | Its new readings reach the same limit. `TestReadingsYearsApartHoldForAMinuteEach` has the old ones. |
| `TestSummariesAgreeWithThePoints` | It is stricter, as its model has no margins. But its live writes, which the model lacks, had come within eight days of the windows. They are further off. |

These stand.

| test | why |
|---|---|
| `TestARangeThatLostNothingBringsBackTheRetention` | It was wrong: what survives is the same whether or not a later change was missed. Each of its two successors fails on a planted bug. |
| `TestFiveSilentMachinesLoseNoWriteThatTheyLaterTakeAlone` | Stricter than at first, when a partial answer was enough. |
| `TestLikeMetersWhoseLivesOverlapAreTwo` | Its readings were also those of a copy that lags. It still requires the sum, and a sure one of meters further apart. |
| `TestAForgottenReadingThatIsReplacedAndDeletedComesOnce` | An error was always enough, and it now requires the one that names the cause. It and two like it write at the read of a feeder, and no longer at its listing. Planted. |
| `TestMeterThatMovesAndIsDeletedDuringATotalCountsAtMostOnce`, `TestIncreasesThatOverlapAReplacementHaveTheGrowthOnce`, `TestPointsWithNoFeederThatAreDearToLookUpAreSaved`, `TestEveryKeepersListingNamesADelete` | They ask as much as before. Planted. |
| `TestAnAnswerThatIsTooLongToHoldEndsWithAnErrorIfItMayHaveAReadingTwice` | The row that it no longer expects was written during the query, and is not owed. |
| The other tests that are no longer expected to fail | Each requires the right answer, or the one right refusal. |
| `TestZonesOutsideTheTimes`, `TestBackupToS3`, `TestTotalOfMoreSharedIDsThanACensusKeeps`, `TestErasingSeeds` | The same refusal in other words, a second request, a renamed limit, and one more act among the admin's. |

The independent model of summaries now takes each hold from all of an id's readings. It passes on three seeds, and fails at 5a2adf5. It also fails on each of four planted bugs:
no search for slow meters, too short a search, no hold after a move, and a stay elsewhere that is billed. Its earlier change for stays follows the manual, but for the doubt of a stay at the very limit, where it takes either answer.
A run of 80 s meets only one to seven stays, and these met none in doubt.

Other models checked these.

| test | verdict |
|---|---|
| `TestARepeatIsToldOfThePointsThatItsFirstAttemptLeftOut` | It failed under one seed, and was wrong: it lost the answer to a notice, so the points were first taken after the retention was off. It is stricter now. Planted. |
| The farewell stories, which no longer see admissions | They catch the same five planted bugs. |
| `TestASecondProcessUnderASparesNameIsToldToStop` | Its known bug stopped showing in ten timings, and shows in two of thirty. That is a weaker signal. |
| The successors of the test of an old start that is taken back | They check answers. They have dropped the case of a second process that stops at once, and two exemptions in `yieldTo` can be removed with no test of these failing. |
| The independent history checker's totals | They follow the manual, and fail on the earlier rule. The name `stray-total` also takes in other faults, so it excuses nothing. |

## Since be2dbd4

A model that wrote none of these changes compared every test that lost a line. One was weaker, and is restored.

| test | what had gone |
|---|---|
| `TestShortAbsenceCopiesOnlyWhatWasMissed` | It no longer required any node to log the absence, and [still failed when its case was forced](bugs/absence-test-waits-for-a-stranger.md). It has all its first checks again, and waits for the ranges to spread. Planted. |

These stand.

| test | why |
|---|---|
| The relay of the datagram tests | It only decides earlier. Every check is as it was. |
| The planted "survey in one round" | It now also skips the claim of a rank. Its story does not notice that alone, so what it catches is still the single round. |
| The farewell stories, which no longer see ranks | Ranks replace admissions, and are withheld for the same reason. |
| `TestEachSeatsLatestAdmissionLastsUntilALossIsAccepted` | It went with its field, which no release had. Three planted bugs in what replaces it are caught. |
| `TestASecondProcessUnderASparesNameIsToldToStop` | It still requires its known bug, but in one timing of up to 200. That is a weaker signal. |
| `TestADeleteDuringAnIncreaseLeavesEachStepUnderOneFeeder` | It was expected to fail. It has the same bound, and takes only the error that names the delete. That came in 296 runs of 300, and the right sum in the rest. |
| `TestIncreasesThatOverlapAReplacementHaveTheGrowthOnce` | Its write lands at the same read as before. It also passes with its old trigger, 300 times of 300. |
| `TestIncreaseOfARegister`, and the plain model of totals | They follow new rules of the manual, and compare as exactly. The day that is now in doubt has an eighth of a step of two days, and nothing else. |
| `TestColumnsThatAreNoReadings` | The file is refused earlier, and the old refusal is kept as a second case. |
| `TestASettingsValueIsRefusedOnceALaterVersionIsClaimed`, `TestSeatMessagesChangeOnlyWithTheEnvelopesVersion` | The same checks, of an entry as this release writes it, and of a version that is not yet released. |
| The other tests that are no longer expected to fail | Each forbids its symptom, in the same cases or more. |
| The tests of a restore's orders | Their orders are `Strict`, as the client's are. Older orders have a test of their own. |
| `TestABlankCellThatLooksLikePaddingShiftsNoValue` | It has a second case, and each must show the known bug. |
| The independent checkers' guesses, outages and beats | We only read these. They follow the manual, and the model's counts stay exact. The history checker takes either answer where a nearby reading is unsure, or the rule hangs on like values. That is weaker. Its rule for a beat is much like the plain model's, so it cannot show the rule itself to be wrong. |

Other models checked these. The last two did not exist at be2dbd4.

| test | verdict |
|---|---|
| The two that lose the first range alone | As strict. They wait for that range to settle first. |
| `TestAnUnnamedLastCellMovesNoNameRight` | As strict against wrong values. Two headers that read two ways must now be refused. |
| `TestALaterFeederKeepsToWhatAnEarlierWasGiven` | Weaker: three cases may be refused again, since [their fix was undone](bugs/retention-failed-an-increase-by-feeder.md). The sums are checked as before. |

## From abbebab to 64309f2

A model that wrote none of these changes gave these verdicts, afterwards. Nobody has checked its own restorations.

**Method.** Packages were regrouped, so files could not be compared. We parsed both commits with `go/ast`, dropped comments and package qualifiers, and paired declarations by name, or else by shared lines.
Of 1,648 tests, 1,403 were the same, 16 only gained lines, 161 changed, 16 were renamed and 52 had no close twin. Of 2,246 helpers, constants and functions of the simulator, the checkers and the routing model, 163 differed.
We read every difference, and the replacements of the tests of lost data and wrong answers.

**Not read:** benchmarks, type declarations, experiments and the bugs planted on processes, the bodies of 25 removed helpers, most new tests and new helpers, and product constants from which an unchanged test takes a limit.
Verdicts come from reading, except where a run is named.

### Weaker, and restored

| test | what had gone | now |
|---|---|---|
| `racingSite`, under three tests of readings that get their feeders | Replacements stopped after eight scans, where they had never stopped. | Points bear the old workload again. **Last readings and summaries fail it,** in 39 and 37 seeds of 48: they are refused after four reads, where abbebab answered. The manual said so, but no test or known issue did. One is now expected to fail. No answer was wrong. |
| Two planted bugs in what a leader forgets | They went from the seeds to one story. None of the 150 seeds caught either. The removal of the whole ordering was still caught by seeds. | `TestLingeringSeeds`, below. |
| The storms' old disks | Some became copied folders, which a node notices: 17 of 60 in 150 seeds. | The lingering seeds add 42 that nobody notices. |
| `TestOrdinaryWritesAndDeletesFailNoQuery` | It moved to the simulator, and lost its three increases and their sums. | `TestOrdinaryWritesAndDeletesFailNoIncrease` passes. |
| `TestTheEmptyFeederAloneGivesNoCopyThatLandsBehindItsReplacement` | It went with such copies, but had also required every reading that stays. | `TestTheEmptyFeederAloneGivesEveryReadingThatStillHasNoFeeder` passes. |
| `TestRowsThatOneFormatHasPrintedAreReadAsBetweenCommas` | Any file could ask for a flag, where none might. | The two formats with no padding may not. The three padded ones ask in 176 files of 180, which is the price of not guessing. |
| `TestAMeterThatWandersInItsOnlyFewReadingsIsEstimated` | An answer with no rows passed. | It needs all eight. |

The lingering storms took three tries. Holding a late call for 7 s caught the two bugs in 1 and 0 seeds of 60. With the corrected times apart from other clients', 2 of 48 caught each.
Holding three calls, and keeping them from being delivered early, made it 22 of 48 for the second. All of 200 seeds passed with no bug planted. They are a set of their own, so that no other seed's schedule changed.

### Weaker, and left so

| test | why |
|---|---|
| `TestAFloodOverHTTPIsServedAtCapacity` | It could not fail before, and now can. But it skips each round's first third of a second, and adds rounds, up to 30, until the sum reaches 90%. A pass does not show a steady 90%. |
| `TestSoundRowsBetweenSpacesAreReadAsBetweenCommas`, `TestPaddingThatLooksLikeABlankCellIsRead`, and files in `import`'s tests that gained a flag, a name or a row | Sound files may be refused with the flag named, by the rule that likelihood never decides. One name over a date and a time, between spaces, is such a file. Values are compared as exactly, or more so. |
| `TestALostReplacementUncoversNoCopy` | Five cases on a mock became one story on real code. A loss of the directory and the partial answer's mark are no longer tried. |
| About 30 tests of the search for replaced copies, its memory and the store's lists of deletions | They went with that code. The stories in `turns_test.go` and the joining seeds test what replaces it, but we did not pair every case. |

### The 32 tests of lost data and unmarked guesses

None is still expected to fail. We ran them or their replacements, and they pass.

| tests | verdict |
|---|---|
| 20 that keep their names | Each forbids its symptom, or requires the mark or the refusal, on the same input. The collector's now has credentials, as its fix needs. The woken process's now has a copied folder; a rollback in place beside two forgotten nodes still loses a write, and is a stated limit with a test. |
| 7 of estimates, renamed | As strict. A wrong figure must be marked, on the same readings and seeds. |
| `TestAReadingThatIsCorrectedUnderAnotherFeederComesOnce` | With undeclared ids both points are now required, each under its feeder, and only summaries are marked. With unique ids the last value is required, on processes. |
| `TestASummaryHasACorrectionUnderAnotherFeeder`, `TestAnEmptiedNodeJoinsNoCopyThatHasRun` | As strict: the mark, and the refusal. |
| `TestAClientRefusesACopyTakenSinceItsLastNews`, `TestAPlaceRefusesACopyAtItsOriginalsAddresses` | `TestCopyAtItsOriginalsAddressesServesNobodyUntilItHasMoved` requires both refusals, on processes. It covers copied folders, and not clones of whole disks. |

### These stand

| change | why |
|---|---|
| The simulator's 74 planted bugs | All are still planted, with the same story and sign. Six must now be caught by seeds too. Plain seeds stay 150, stories' 8, and erasing ones went from 30 to 60. |
| The eight tests of what no system can fix | Each is now an ordinary test of the manual's limit or remedy. |
| Process tests that pause the balancer | Their limits are the same. `killFirstRange` lost its five tries, and the last copy's repair lost its allowance. |
| Stories that clone disks, or say `node moved` | They keep a copy running, which is the harder case. |
| The model of holds; `TestLosingAZone`; `TestFilesFromBeforeALossDoNotPassForPurged`; the order of a backup's reads; the console's figures; the tests of `purge` | They follow new rules, and compare as exactly. |
| The doors' tests | They moved with the door. Refusals must be 5 ms apart, where 2 ms passed. |
| `TestALivenessBlipWakesNoSleepingRange` | It also passes over entries that release a former holder. An election still shows in the term. |
| The checker's summaries | Only SQL's rows are spared the check of first and last values. |

The two restorations in the next section stand too. With the count of connections made to leak, the first fails at its new line.
The second's words come only from the check of a folder's identity; a node that its peers dismiss names the cluster.

## Since 64309f2

A model that wrote none of these changes read every test that lost a line, and the small additions to others. Two were weaker, and are restored.

| test | what had gone |
|---|---|
| `TestAShunnedSenderIsRefusedUnreadAndNobodyElse` | Its forerunner required that refused connections stop counting against the limit. They are now kept open, so it closes them and requires the same. |
| The fault `upgrade` | Once outdated nodes were made to exit, an earlier program that took an upgraded folder would have passed, as its last words are nearly the same. It must name the folder. |

These stand. The verdicts come from reading, except where a run is named.

| test | why |
|---|---|
| `TestNewHandshakesPassACrowdOfOldOnes` | A client must now get in as well as a peer. The old claims, for a handshake that has waited, are in `TestAHandshakeThatACrowdHasHeldUpIsDroppedButNotAPeers`. |
| `TestAQueryIsLentSpareMemoryUntilThePoolIsHalfUsed` | It went with a function that had no caller. |
| `TestSeatMessagesChangeOnlyWithTheEnvelopesVersion` | It pinned one message. The record of formats pins the fields of all. |
| `TestVersion4` of digests, and the tests that name the folder's format | They follow formats that are not yet released. |
| `TestAWriteThatHearsNothingOfItsWaveTakesEffectOnce` | Stricter: an unknown outcome used to pass in three cases of five. |
| The planted bugs of gathered writes | One went with its mechanism, and four are new. None is planted in the forgetting of receipts, which only `TestARecordAgreesWithAMap` and the model check. |
| The planted "overlook a reading that moves during a query" | A story catches it in place of the seeds, which catch the same fault in the new way of reading. |
| The simulator's `machine.sound`, and its hidden rollbacks | An outdated machine counts as down only once an upgrade has been finished. Three seeds in four hide rollbacks from partners, so the old checks still meet disks that nobody has exposed. |
| `growthAround`, `growthWithLate` | They ask for a partial answer to keep reaching the listing, and take none. Twelve cases also run by the new way. None of them has a delete, which [showed a bug there](bugs/refiled-day-counts-twice.md). |
| `TestRefusalsNameTheirCause`, and the grammar of random queries | Four statements are now answered, and are compared with PostgreSQL. Their neighbours are refused. |
| `TestPurgeDoesNotWaitForDeletesThatComeAfterIt` | It was allowed to fail, and now must pass. Its minute, in place of 10 s, could let the old bug pass by chance, so a test with no clock checks the exact round. |
| `TestASecondProcessUnderASparesNameIsToldToStop` | It now forbids its symptom, but in 45 timings, where it looked for it in up to 200. `-namesake-timings` gives more. |
| `TestQueriesGoOnAfterRestartsWhileDisksTakeNoByte` | Its logs have reserves, as the server's do. Its disks let a file be overwritten, so the case that does not stays a known issue. |
| The stories of upgrades | They require an outdated node to exit, where it only had to take no part. They no longer check that a new one never learns the cluster's id first. |
| `TestJustAfterAMoveTwoLossesAndTheOldSeatStopARangeAndLoseNothing` | A known bug became a test of a limit that the manual already had. Nothing was mended. It also requires that every point returns. |
| `TestAPieceThatIsSlowToSendIsSentOnce` | It must now pass. It needs prompt answers in real time, so it runs among the tests with deadlines. |
| `TestSieges`, and two tests that ask the first range's leader | Held envelopes keep their version, and the two wait for a leader. No check changed. |
| The history checker's order of keys | It can read a bound among the settings, where no recorded call has a key. |
| The simulator's `calm` | Its stories get no offers of old files, as before those existed. Storms do. |
| `TestAMeterThatMovesDuringAVastTotalCountsOnce` | The same figure. It required that a move after the window cost no second read, which was [the bug](bugs/refiled-day-counts-twice.md), and now requires one. |
| The other tests that are no longer expected to fail | Each forbids its symptom, in the same cases or more. |
| The independent history checker's totals | It was wrong once. A lone reading borrows the id's interval if its neighbour has no feeder, and the checker took a write that never landed for that neighbour. It now looks as far as the nearest sure reading. By the manual the hold was 52.26 s, and the answer had exactly that. |

## Since 22b4274

A model that wrote none of these read every test that lost a line. The verdicts come from reading.

| test | verdict |
|---|---|
| The restorations [above](#from-abbebab-to-64309f2), and `TestLingeringSeeds` | They only add or tighten. The two planted bugs keep their story, and must now be caught by seeds too. |
| `TestAMeterThatMovesDuringAVastTotalCountsOnce` | Stands. It requires the same figure, and now forbids the slow way that it used to require. |
| The simulator's analyst | Stricter: it also moves a meter during each increase of all. |
| `TestAPieceThatIsSlowToSendIsSentOnce` | Stands. It has the same piece and delay, on virtual time, and requires exactly one copy. It no longer uses real sockets. |
| Three process tests whose writers catch up | They stand. Writes grow only after one has taken 100 ms, so that the split which each test waits for comes on slow disks too. No limit or check changed. |
| `FuzzAGlanceAgreesWithNetHTTP` | Stricter: it compares a token in the address too. |
| The suite's overlapping stages | Every test still runs, and any failure still fails it. Those with deadlines wait for all other stages. |
| The independent history checker's totals | It lacked a rule: a lone reading takes over the hold that it cuts short by a beat. That rule was [written down](bugs/wandering-meter-counts-twice.md) and in the plain model before abbebab. The checker now requires it where the cut is sure, and judges as many rows exactly as before. A second model read the change, and found one slack: the longer hold is also allowed for a lone reading that borrows an interval. |
| `TestAnOfferThatIsRepeatedByAnotherCourierTakesEffectOnce` | **Weaker in one way.** Where the failed courier is also the gatherer, the sender may now call the range, as it must to be in time. Values are checked on every seed. [Since restored](level-waves.md#the-two-weakened-checks). |
| The stories of couriers, in `forbidSenders` | **Slightly weaker.** It wrongly counted a wave's writes to the directory. It now misses a sender's own writes there too. Since restored. |
| The simulator's courier | It refuses when its node is cut off, as the server does. That came with a fix, after a seed had failed, and the fix was not run without it. |
| `TestMirroringSeeds` | Stricter: a value that the pull did not give must be that of the export before it or after it. |
| The tests of handshakes in a crowd | They stand. One required a drop after 0.5 s, which failed writes. It makes the same checks when the line is full. |

## Since 95adf3b3

A model that wrote none of these read every test that lost a line. The verdicts come from reading.

| test | verdict |
|---|---|
| `TestGatewaysReadABackupBack` | It went with that feature. `TestGatewaysLearnNoSecretFromCommands` keeps its checks of the backup. |
| `TestBucketsUpToAnOpenEndAreCountedByTheNodesClocks` | It required a refusal that was a bug. `TestNoClockRefusesASummaryWithAnOpenEnd` requires every row, and still the refusal where `to` is given. |
| The twin of totals | Stands. It only adds the rows that mark readings dated after the present. |
| Two known bugs that must now pass; the tests on `racingSite` | Stricter. The latter run under both workloads. |
| `TestALossTakesNoKeysFromARangeThatLivesOn` | Stands. Its set-up makes a fourth keeper where it used to hope for one. |
| `TestUpgradingSeeds` | Stands. Two events that some seed had to meet by chance are required of every seed in two new storms, unless the storm destroys that machine. |
| `TestDisksThatAreNearlyFullDoNotWaitForAZone` | Stands. It needs three whole keepers as soon. It also required that the silent zone lose its seat, which was the bug, and now forbids that. |
| The simulator's gatherer | Stands. It refuses when its node is cut off, as the server's code does. |
| The planted "keep a place while waiting for a dead range" | A new story catches it. The old one is unchanged, but passes even with that bug. |
| `TestClientsOfOneKeeperSpaceTheirWavesByTheirNumber` | It went with its type. By its author's account, `TestACrowdCallsAsOftenHoweverLargeItIs` allows fewer calls from as many clients. |
| The two weaker tests of couriers, above | Restored. |
| `TestNoSpanIsFarLargerThanTheRest` | Stands, with the same sizes, seeds and limit. |
| `TestPushKeepsOrderPastAFullSocket` | Stands. It can no longer hang. It runs among the tests with deadlines, and so no longer with `-race`. |
| The tests of doors and shunning | They follow new arguments. |
| `TestAFloodOverHTTPIsServedAtCapacity` | **Still weak.** Two stricter forms each failed once in 20 runs on busy cores, and were dropped. |
| `TestOnlyTheSendersOfContendedKeysComeAgain`, which is new | **It does not judge which of two simultaneous values wins,** as it writes them again first. The fault runs do. |
| `TestRepairDuringAZonesOutageLeavesFiveZones`, which is new | Its paused machines are cut off too, so it does not try a copy from a paused one. `five-zones` pauses a zone on processes. |

That reviewer changed one itself: `TestEveryPlantedBugHasItsSite` is skipped without Python, except under `.ci/run`. Nobody else has read that, or its changes to the independent checks.

## Planted bugs that the readers' ending hid

Four planted bugs were no longer caught once readers checked again what they relied on, since the read was made again. Each now switches those checks off too, and is caught as before.
A fifth was missed because the analyst moves a meter before a counted read, and one more read now comes first. Its count is 4.

## Four tests that version 5 loosened

Models that wrote none of the changes compared most of the tests that were changed for version 5. These four followed a changed product.

| test | what changed |
|---|---|
| `TestATotalFetchesNoEarlierDaysOfFastMeters` | It let any scan of the directory pass. Now only the two silent meters may be looked up there, which their mark needs. |
| `TestAQueryOfTheWholeFleetKeepsEveryMachineAtWork` | It allowed every job two more calls a range. Five of the six have their old limit again. The increase of the whole fleet takes 153 round trips, where 120 were allowed, since it asks about refiled readings. |
| `TestVersion4` of digests | Its input declares an interval. A total with none has gained silent buckets, with no new version, and a client of a8378ce3 shows those as rows of 0. |
| `TestANameThatIsLikeNoLimitIsKept` | Three names such as `uid=1000` must now be quoted, [on purpose](bugs/token-limit-becomes-a-name.md). Other tests require the refusal, and that a quoted one is kept. |

## Since a8378ce3

A model that wrote no fix restored six checks that had become looser.

| check | now |
|---|---|
| `TestTheWaitForSlowKeepersEnds` | If all nodes fall silent, the old limit holds, and is required. If they are silent from the start, it is `TestKnownBugAQueryWaitsHalfAMinuteIfEveryNodeIsSilent`. |
| `TestAFreshConsentStandsAmongManyDeletesOfBusyKeys` | A twin waits a quarter of a second before each answer, beside another asker, and fails without the fix. The old 3 s are `TestKnownBugASlowConsentLapsesOnBusyKeys`. |
| `TestVersion4ReplaysAsItDidAndVersion5EndsItsFalseTurns` | Its stamps are exact. The audit stays, as no leader logs version 5 before it. The next story fails without that rule. |
| `TestALeaderOfVersion4HidesNoCorrection` | It reads once. The repeat had hidden 18 s of refusals after the finish: `TestKnownBugTheUpgradesSurveyFailsQueries`, which still requires the value. |
| `TestAQueryOfTheWholeFleetKeepsEveryMachineAtWork` | One increase's 155 round trips are a known bug against the old 120. |
| Storms' queries that end in `ErrMoved` | They must be complete, and are. |

It then read every lost line in the 64 files of tests and checkers that changed up to 2271a1dc. Nothing else needed restoring. These differ, and stand.

| test | why |
|---|---|
| `TestATotalThatIsOvertakenEveryTimeFailsOrGoesWithoutTheEmptyFeeder` | Its old case is now served, which another test requires. |
| `TestAMeterThatGoesDarkCausesADip`, `TestARealHouseholdTotalsRightly` | Dips must now be marked, by the manual. The figures are as exact. |
| The console's totals | They pass over the step's length in a label. The figures are as exact. |
| The planted "scan beside a debt" | It has 72 seeds for 24, as only one in ten catches it. Its story must too. |
| The planted "drop copies by an earlier rule" | A test of its own package must catch it, in place of a story. That story is kept. |
| The stories of upgrades | They use the real versions 4 and 5. Clients learn of a new version at once, so none lags. |

## Since 2271a1dc

The same model read others' changes to tests, up to b84094c2. Its own have had no outside reader. All are as strict or stricter, but for these.

| test | verdict |
|---|---|
| The simulator's check of service in a lull | **Looser in one case, and stands.** After [a seed had failed](bugs/slow-clock-holds-up-a-new-retention.md), it tries again if a forgotten writer got `ErrUnknown` while the simulator held up every node's jobs. The check is meant to have no such delay, and the promises allow that end. The second try must pass. |
| `TestRequests` | It no longer sent endless empty gzip members to `/write`. Restored, at that path's new limit. |
| `TestTheGuidesBatchOfVeryWideLinesIsSaved` | Stands. It posts to `/write`, as Telegraf's version 1 output does, and repeats on 503. Its known bug used `/api/v2/write`, which still refuses that batch. |

## Since ffdb688a

Each was read by a model that did not write it.

| test | verdict |
|---|---|
| `TestLossOfTheFirstRangeCanBeAcceptedAfterAMove` | It [counted on a layout](bugs/forget-refuses-a-recovering-range.md) that 5 of 32 runs lacked. It now takes the documented refusal and gives `--disks-are-current`, but only if a surviving node has under eight partners. With any other layout it is as strict. |
| The console's [clicks](bugs/browser-test-clicked-a-moving-link.md) | As strict |
| Three of the client's, with long scans | As strict. They run on virtual time, since the model's one lock silenced all its nodes under the race detector. |
| `TestConnectionLimitSparesPeers` | As strict. It lets its refused connections close, while three others still hold the limit. |
| The model's roster, and three tests of `node forget` | As strict. Their nodes count their seats, as real ones do. |

## Version 6

A reviewer who wrote none of the changes read every line that tests, planted bugs and checkers have lost since e91e0900, commit by commit.
The splits of `route` and `digest` were compared by their numbers, comparisons and assertions. Some of the client's tests that went with their mechanism were run again at version 5, which has neither pins nor exchanges under their meters.
That found one wrong answer.

### Weaker, and restored

| test | what had gone | now |
|---|---|---|
| The two tests of an exchange that is handed on during a read | They went with the copying, but the earlier program still copies until `upgrade finish`. **A listing at version 5 then missed the exchange, with no error.** | Both are back, and the listing is mended. |
| A long answer beside a reading that is refiled twice; a long increase or summary that may have a reading twice | They ran only with pins, or no longer required that a new meter fail nothing. | `client/unpinned_test.go` has them at version 5. |
| `TestAPullLacksNoReadingThatLeavesTheEmptyFeederMeanwhile` | A pinned pull may give the reading with no feeder, so the test took either. | The next pull must give it its feeder. |

### Weaker, and not restored

| test | why |
|---|---|
| Long answers at version 5 | The one check is blunter than the twelve. A plain delete now fails one, as does a reading that gets its feeder on a channel or a feeder that was not asked for. Those answers end in an error, and none is wrong. |
| `TestMetersThatKeepMovingHaveNoRangeReadMoreThanTwice`, `TestMetersThatMoveDuringAReadOfTheFleetChangeNoFigure` | A suspect answer is made again whole: 162 scans for 160, and two reads for one. The figures are as exact. |
| The planted "give a reading again that moves during a query" | One story must catch it, where random storms did. Five planted bugs went with their code, and ten of pins are new. |
| `TestVersion5LeavesANamedFeedersPollsTheirTurns` | It lost its two cases of the empty feeder. With no audit, those polls are slow once, which is a known bug. |
| `TestVersion4ReplaysAsItDidAndVersion5EndsItsFalseTurns` | It no longer replays an audit, since nothing here makes one. |
| `TestForgettingEveryMissingNodeAsksEachNodeOnce` | It allows exactly one more call, which tells a node that has just died from one that is cut off. |

### As strict

| test | why |
|---|---|
| The 15 cases that equal honest input, and the rare load, the battery and `avg` | All 18 are ordinary tests. Each keeps its input, and now requires the documented result, where a known bug took any symptom. |
| Those of service at version 4 | That has gone. Their stories run across a full stop, and the two about exchanges have twins. |
| The stories of exchanges beside deletes | They are still held up at every call, and now also require the figure and its mark. The bound on scans is the same. |
| Restores that meet an exchange | A refusal became a result: the cluster's exchange, or its withdrawal, stands. Both are asserted. |
| Storms' queries | Stricter. None may end in `ErrMoved` any more, and a whole pull may not fail beside a delete. |
| `TestABatchOfManyMovesFinishesWhileItMakesProgress` | It has the known bug's seed, load and timeout. The run may last longer, and its twin bounds a batch that makes no progress. |
| `covered`, `--valid`, Parquet's times, the console's extremes, the recipes | They follow documented changes, and are exact. |
| `Change.Backup` in the record of version 5 | It has no gate, and needs none: e91e0900 skips a field that it does not know, and no fact rests on it. |

### New checks that were corrected after they failed

| check | verdict |
|---|---|
| `meterlab check --billing`, for a feeder that lacks one of an undeclared id's readings | The first correction lifted the bound of all such an id's rows, loads too. It now covers only the steps that the feeder may skip, and a doctored bill holds that. |
| `TestExchangesBackupsAndRestoresFollowTheBooks` | Its six corrections were judged from their author's list, and not from the code. Two limit it: any figure may be marked while a fault is on, and a mirror is sometimes owed only some news of a meter. |

## Since 3327d4dd

### Weaker, and restored

| test | what had gone | now |
|---|---|---|
| `TestAMisfiledBatchHasNoEarlierDaysOfFastMetersFetched`, `TestFastMetersThatSometimesLackAFeederAreReadLittleBeyondTheMargins` | They bounded only plain scans. Once those readings came as stays, they bounded nothing that was fetched, and still passed. | They count stays too, and fail if they have judged no block. |

### Weaker, and left so

| test | why |
|---|---|
| The same two | A meter may send one block on each side of the margins, where it could send none. Those are its flanks, without which a figure depends on the window. |
| `TestSwitchedMetersShareAFewShortScans` | Its limits stand, but equal scans of one query count once, since a slow keeper's are raced. So it would miss a query that repeats a scan for no reason. |
| `TestLiveStatementsAreAnsweredDuringARestore` | It is as strict about the restore. Its register now reads 100,000 and 100,007, since a rise from 10 to 17 after 100 idle days is now a marked jump. It no longer has that input. |
| The erasing seeds whose clocks gain in blackouts | They are a third of those in real time. Their bound on early expiry is still the slack, which is there 4 s. Their bound on late expiry does not count the 15 s of blackouts. The other seeds keep both bounds. |

### As strict

| test | why |
|---|---|
| Long outages, dark meters, and the console's monthly register | They want the meter's share and its mark, where they wanted 0 or advice. Some now compare two windows too. |
| The plain model of totals | It follows two changed rules, and is still exact. |
| Six known bugs of windows, exchanges and pins | They are ordinary tests with the same input. Two have a narrower known bug beside them. |
| `TestWhichReadingsAnExchangeFits` | Each row still has one verdict. Three are now contested, and so marked. New rows hold what is unfit. |
| Three races that wait for a scan of a meter's points | They also wait for stays. The simulator's fails unless it is held, and the client's delete was seen to happen. |
| Pacing's and deletes' tests, and the planted bugs whose text moved | The same cases and assertions. |
| The planted bugs of chains of moves and of debts | Each has a story that must catch it, and the old stories still run. |
| `TestALossIsAcceptedThoughTheSurvivorsMissedABranch` | Its witnesses are waited for as long as before, which is no longer the default. Its seeds and assertions are the same. |
| The two stories of a repair's wait across restarts | Each bounds the wait on both sides, and has a planted bug. |
| `TestArchivesHoldEveryKindOfStoredThing` | It excuses a planned stop's note, whose bytes another test holds. |
| The naive twin of plans | It allows 1e-9 only in plans with a variance, which are new. There that covers the other figures too. |
| SQL's refusals, the routes that scan nothing, and the installed program | A join now works, so a natural one is refused in its place. The one new route asks only for the roster. The last has more assertions. |

The reviewer changed one check: the checker of bills [no longer passes an owed mark on](checks-of-version-6.md#with-shutdown-turns-by-time-and-stays) along steps that are being corrected.

`TestA503NamesTheLinesOfAStoppedRange` failed 2 of 14 repeats, when the settings' range stopped before its node had ever read the buckets. That node rightly saves nothing, and so names no line. It now writes once before the deaths.
A reader who did not make the change found its assertions unchanged, and it then passed 20 of 20 on busy cores. The same reader agreed with the mend of the bills' checker, which had passed an owed mark from step to step.

## Deletes that get half way

`TestADeleteGetsHalfWayWhileTheEmptyFeedersRangeIsDown` failed once, as its delete timed out and removed nothing. It chose three nodes to kill by the ranges of points alone, so they could stop the first range too, whose settings a delete reads.
For a while it spared that range, which an independent reader found less strict. **The store was at fault,** and the test is as it first was.

A delete asks the settings whether exchanges have moved, and looks in both places if that range is unavailable. But the read had the whole time-out, and where that is no longer than the patience, as on the command line,
it ended as a passed deadline, which stopped the delete. It now gets half of a call's deadline at most, and running out counts as not knowing. `TestADeleteReachesSoundRangesWhileTheFirstIsDown` failed in all its three cases before.

## Since cc2dfc6f

A model that wrote none of these changes read each. None is looser on a reading or a figure.

### Weaker, and restored

| test | why | now |
|---|---|---|
| The benchmark's live sums | They gained bounds for the readings in doubt, and kept the 3% that had stood for those. A sum could be 5.5% low. | Either margin is allowed, and not both. |
| The simulator's model of exchanges | It let any step that holds one by fit be marked in seeds with faults. | That is allowed only where no reading that it was declared beside is sure to be there, as when a fault struck the declaration. |
| `TestAnExchangeFitsAcrossValuesThatAreNotValid` | Its exchange gained prints, so nothing tried one with none. | A twin does. |

### Weaker, and left so

| test | why |
|---|---|
| `TestAnIncreaseIsNotWholeWhileAnEndOfAStepIsRestored` | It lost the case of a meter whose first live reading is in the window. That failure was a regression, which an independent script showed. The answer now has every row marked, as in 0.5.0, but lacks the rows before that reading and is not partial. A new test pins its sum and marks. |
| `TestAnIDOnTwoFeedersIsRightOrInDoubt`, unlike meters | **Its limit was raised after it failed,** from 5% of days in doubt to 4.8% for the shared id and 0.5% for the rest. Three more sound days of 1,074 are marked, which is the price of a pace that is the same in every window. |

### As strict

| test | why |
|---|---|
| Four stories of gathering | Their set-ups spend a wave's credit, so that offers still meet. The other stories are now told with credit and without. |
| The known bugs of a silent gatherer, a repeat's registrations, a namesake, and windows | They are ordinary tests with the same assertions. The repeat waits 4 s, where it waited out a time-out of 3. |
| `TestADeleteGetsHalfWayWhileTheEmptyFeedersRangeIsDown` | It is byte for byte as it first was. |
| SQL's lists of tables | They have `meters`, whose columns are compared with PostgreSQL's too. |
| `TestOutageWithASwitch` | Its old load stays under another name. It now has meters that do switch. |
| Exchanges' verdicts, the definition of a pace, and the estimator's checksums | They follow rules that the changelog names, and are still exact. |
| The checker of bills | With undeclared ids, a feeder's row may follow that feeder's own last exchange, as the manual says. Three doctored cases show that an earlier one, or unique ids, still fail. |
| The benchmark's live totals | A meter that leaves a feeder now holds there for 2.5 intervals, as the manual says. One meter on real nodes gave that figure, with e91e0900 too. The tolerance is the same. |

## Since 4dd2912e

A model that wrote none of these changes read each, up to d3825391. None is looser on a reading or a sum. Those not named followed a new name, signature, message or version, or gained cases.

### Weaker, and restored

| test | why | now |
|---|---|---|
| `TestKeepersAreSentPicksAndBands` | Any step that reached a keeper passed. | The step must hold the pick or the bands. |
| `TestDigestsInChaos` | Every random total that is held to a model had moved to the hold of version 7. Version 6 serves until an upgrade is finished. | Two requests in five have the earlier hold. |
| `TestNoMoreNodesBeginToLeaveThanCanFinish` | **Its limit was raised after another seed failed,** from 30 s to 45, for a wait of 20 s on a slow clock. | The slowest clock adds 5 s, so it is 35. All of 100 seeds pass. |

### Weaker, and left so

| test | why |
|---|---|
| `TestWritesCatchUpWithinFiveSecondsOfSevenDeaths` | It passed by its seed, and is now a known bug. That is honest, but any shortfall shows it, so nothing would notice if catching up got much worse. |
| `TestRowsByAttributeAddUpToThePlainTotal`, which is new | **Its excuse was widened after a seed failed.** With undeclared ids, where a row of `by` is marked, the same row with `where` need only have its sum. It may be unmarked and have another count or maximum, in loads too. |
| Two stories of a delete's consent | They now have true clocks and a settled range. Nothing times a consent on a leader whose clock is fast. |
| `TestOnlyTheSendersOfContendedKeysComeAgain` | It tries ten times for offers to share a wave. The first such wave is judged as before. |
| The planted bugs of a floor past a split, and of recovering a right half | Stories catch them, and nothing shows that a storm would. Their stories are surer. |
| Joining storms, and the analyst's plans | A fifth of the faults or more, and of the plans, are now of one aimed kind. The seeds are as many, so the other kinds are drawn less. |
| `TestPicksSquaresAndBandsFollowTheirTwinsThroughFaults` | None of its seeds runs before an upgrade. No step differs between versions 6 and 7. |

### As strict

| test | why |
|---|---|
| The hold in models, checkers and literal figures | They follow the manual's new rule, and are still exact. `meterlab check` allows either hold only in a read beside an upgrade's finish, and has doctored cases for both sides. |
| The benchmark's live totals | An unmarked row must count a leaving meter on one feeder at a time, which is stricter. Only a marked row may hold it longer. The tolerance is the same. |
| Tests of answers with no pins, of exchanges at version 5, and of what waited for version 6 | They went with that service. Folders of version 5 still open, in the simulator and from archives. Two that required an error now require the right rows. |
| Increases during a restore | A short answer was required, and is now forbidden. The case that was lost since cc2dfc6f is back. |
| Which exchanges a delete takes | The old tests required a bug. The books now demand more, and allow doubt only where they did before. |
| Backups after an accepted loss | They exit with 3, as the manual now says. What is restored is judged as before. |
| `awaitStatus`, a census after a restart, and keepers that lag | Only their set-ups changed. |
| Waves | The same bound for a write on idle cores, and a tighter one on full cores. `TestFewQueriesGiveUpOnTheirCopies` went with its code, and no query may now give up. |
| The console's live feeder | It keeps reporting, since an overdue reading is now marked. The assertions are the same. |
| The simulator's streams | Every seed plays anew. No chance or limit changed with them. |
| Files of attributes and exchanges | Two inputs have become valid, and a row may be longer. Each refusal has another input. |
| The known bugs of a hand-over, lost datagrams, a pull's mark, purged channels and a fall | They are ordinary tests with the same assertions or more. |
| The known bug of long false zeros | Its successor requires the mark, and the same figure only once the valid values are declared. The manual promises no more. |

### From d3825391 to b053692f

Another model, which wrote none of them, read the six files that lost a line.

| test | verdict |
|---|---|
| `TestKeepersAreSentPicksAndBands` | Stricter: it decodes the step. |
| `TestNoMoreNodesBeginToLeaveThanCanFinish` | Stricter: 35 s for 45. |
| `TestAJoinToMetersCountsNoReadingTwice` | As strict. Its lines were only realigned, for one more case. |
| `TestQuestionsOfAnOutageWhileNodesFail` | As strict. The dark meters' share follows the manual's hold of one interval, and is still exact. |
| `TestRangesComeToFollowADeclarationThatNeverReachedThem` | As strict for its subject: the copy must be there first, and then go. It now has the same value, since one with another value is disputed and no longer dropped. `TestNoDeclarationDropsAValue` covers values that differ. |
| The loads that are given up, in `attributes_races_test.go` | **Weaker, and restored.** The wait after a delivery was raised from 0.3 s to 2 s after a failure. A check does need that, but the wait also ran in the middle of a delete, so late entries could no longer land during its later steps. Only the checks now wait. |

## Since b053692f: the relay

A model that wrote none of these changes read every changed test file, and the simulator's checkers. Those not named followed a new name, site or signature, or gained cases. Its own repairs below have had no second reader.

### Weaker, and restored

| test | why | now |
|---|---|---|
| `TestAColdStartEndsThoughNoWriteHasTimeForASequel` | **Loosened twice after seeds failed.** On the relay a try could offer to any number of gatherers, and write its points directly. | A try reaches no range, and has one offer that is not refused. Its repeats have the same values, as a collector's do: new ones made each a correction. The product passes. |
| `TestAWindowByMeterHoldsFewMetersAfterAnyJoin` | The known bug's bound of four times an inner join had gained 3.2 MB, which doubled it. | Four times. The worst join holds 3.4 times. |
| `TestAWideCopyTakesNewAndLateReadingsThroughFaults` | **Its shape was changed after seeds failed,** so that it no longer met the plain fills that are now usual. | It runs with both. With plain fills the copy's bytes must change, but may shrink. Every answer is judged alike. |
| `TestAGathererThatReachesARangeRecallsForItsSenders` | On the relay nothing showed that the story's call was ever broken. | It must be. |
| `TestALateAmendmentChangesNothingOnceIDsArePerFeeder`, `TestADeclarationWaitsForDebts` | Their admin had moved to version 6, since an announcement hides their planted bugs. So neither ran as version 7 does. | Each runs both ways, and passes in 8 seeds. |
| The excuse for a write in doubt | A gatherer with one cut link counted as failed, though it had given every point an outcome. And nothing required an outcome while leads were passed on with no failure. | Only a call that was left unanswered or in doubt counts. The new story for the second [found a bug](bugs/a-hand-over-left-corrections-in-doubt.md). |

### Weaker only by the accepted cost

A scattered write may end as unknown if a carrier failed, and one of its points then has another value or was deleted. Scattered corrections go directly.

| test | verdict |
|---|---|
| The check of service | It needs both conditions, by the simulator's own records, and the third try must succeed. A write that is itself a correction counts, and nearly all of this check's are. That is the widest reading of the cost, but the design as accepted had it. An earlier delete is not excused. |
| `TestAWriteThatHearsNothingOfItsWaveTakesEffectOnce` | It must be unknown after a correction or delete of its own points, and succeed otherwise. Reads are judged as before. |
| `TestAnOfferThatIsRepeatedByAnotherCourierTakesEffectOnce` | Its points are corrected, so it may be unknown, and may call the range. |
| The history checker's `no-service` | It was wider, and [has been tightened](#the-history-checkers-excuses). |
| The promises | They give up that case and no other. Three wider ones are known bugs with tests, and a fourth is inferred. |

### As strict

| test | why |
|---|---|
| Late copies of a piece, in `replayLater` | **Changed after a seed showed a refused write,** and rightly. It replayed series that a leader had refused, where before no refused piece was replayed. Nothing real delivers one call twice: the transport repeats no write, a seat passes a piece on once and answers Unknown if it hears nothing, and a hedge is an attempt of its own, whose points are in doubt until it is answered. A delayed first delivery is still simulated. |
| `TestALeaderCutsARangeWhereAnotherKeeperIsRead` | **It reads for 5 s in place of 3, after seeds failed.** The test was wrong: at b053692f, before any of these changes, it fails in 7 of 150 seeds. Its rate and limits are the same, and no promise says how soon a leader knows. |
| Stories of gathering | Each runs unchanged at version 6. Those of tickets, spares, receipts and an influx run only there, as their subject is gone. Two counts are lower on the relay, which is stricter. |
| The storms | As many seeds run on each path, and must reach each fate of an add. Those of tickets play anew. |
| Silent gatherers | Stricter: machines also pause on trips with points. |
| The known bugs of a split, false zeros, numbered folders and two of exchanges | Each keeps its case, and now requires the right answer. |
| The mock fleet of SQL | It now filters, and gives stepped rows by key, as keepers do. |
| The history checker's `unmarked-overdue` | It may spare only a window that ended within 3 s of the present, as [the mended product](bugs/an-ended-window-hid-an-overdue-reading.md) does. |
| Tests that declare unique ids over two values | The command now refuses that. One requires the refusal and then stores the setting itself, so all that it checked is still checked. Two make the values equal first, which is not their subject. |
| The known bugs of a chain of faults, a meter that is away, and an id on many feeders | Each keeps its case and requires the right answer, or a mark. |
| The known bug of two values | It went with the bug. `TestAUniqueIDsTwoStoredValuesMakeNoWholeAnswer` still holds what such a query does. |

### Weaker, and left so

| test | why |
|---|---|
| `TestTheSearchOfSwitchedMetersTakesFewScans` | **Two bounds were raised,** from 30 scans to 36 and from 185 to 200. It takes 33 and 191, as [a fix's cost](bugs/a-chain-of-faults-outlasted-the-margin.md). Its figures are judged as before. |
| `TestStoredFiguresFollowTheReadingsThroughFaults` | **It was loosened after seeds failed,** and was wrong: the manual marks every figure while the declarations are down. During a fault it asks again until the answer is measured, and a wrong sum still fails at once. It does not check that the fault was in that range. |

### A pause that nobody had asked for yet

`TestCopiesWaitOutTheirKeepersPauses` **was changed after seed 1 failed,** and was wrong. It counted calls from its third round, taking each keeper to have answered by then.
In that seed m3 took m1's place as a keeper at 4.25 s, just before that round. The client's first two calls reached m3 at 4.3049 and 4.3062 s, and m3's first answer reached the client at 4.3074 s.
So no pause had been asked for, and two rounds may be out at once. All later calls kept their pauses.

It now excuses one call for each keeper, and only if it left before that keeper's first answer came. It also judges the first two rounds, which it used to skip. Its seeds, workload and limits are the same.
It passes 16 seeds, and still catches its three planted bugs. A model that did not write the change read it, and found it as strict.

The same rule was tried on `TestScansWaitOutTheirKeepersPauses`, and counted one or two calls in each of 8 seeds. The likely cause is that a client does not time its scans until some node has asked for a pause; it was not traced. That test is judged as before.

### The history checker's excuses

A model that wrote neither the product's changes nor the checker's read these two.

**`unmarked-overdue` was looser than the product.** It spared every current bucket. It now spares only that of a window which ends within 3 s of the present.

**The excuse for a scattered write that ends as unknown was wider than the accepted cost.** It needed the product's own error, and the record's evidence for each condition was too weak.

| it accepted | now |
|---|---|
| Any other write of the key, even of the same value | The value must differ. |
| A point that its write had reported as not saved | That does not count. |
| A value that had surely been replaced before the call began | Nor does that. |
| An overload, as the failure | Some node must be harmed during the call. |

It is still wider in two ways. The record does not say which node carried a write, so any harmed node counts, and only the simulator checks that it was a carrier. And the other value counts even if it had been deleted before the call.
It is narrower in one: a point that was found deleted is still owed service.

The checker builds, and eight made-up records got the right verdicts from the excuse. No fault run has been judged with either change.

## Since 42f04089

A fix may replace a wrong test only with one as strict. So a model that had written none of them read `git diff -w 42f04089..67141bda` of the tests, the laboratory and the CI script, wherever it takes a line away.
New tests were read only where they stand for old ones. A verdict rests on reading, unless it names a run.

No checker was taught to accept a wrong figure. Four changes were less strict than before.

### Less strict

#### The simulator accepts a disputed reading

With `--ids`, a read that met a reading with two values used to fail the run. It is now repeated as a partial one, and each gap must hold a reading that was sent with and without a feeder, once during a command that ended ids per feeder.
The manual had promised just that mark before, so the old check was wrong. The mark is a refusal, and at the end every such reading is written again and must be served. The same commit deleted an excuse, and stops the admin's hold on payers in a lull, as all other delays do. A check of service beside a held payer is so no longer made.

The excuse is wider than one reading:

- A gap is the hull of a range's disputed keys, and one such reading explains all of it. Marks on its neighbours go unseen until the end, and that read owes no point within the gap.
- A write that failed counts as sent during every later command, since it may still arrive.

| seeds | readings that it could excuse | runs that used it |
|---|---|---|
| 1 to 90 | 473 of 5,003 | 0 |
| the three from 4294969400 on that had failed | 17 of 155 | 0 |

All 93 passed. A run of the hundred from 4294969400 was stopped for time after about 60, of which none had failed or used it. So CI's 16 seeds pass without the excuse, and no test reaches its code.
It was not narrowed, for lack of a seed to try that on. **It needed a story** with one real dispute and one planted beside it.

Another model has since narrowed the first. All of a gap but the readings that may be disputed is read again, and must be served whole, with every point that is owed. `TestADisputeExcusesNoMarkOnItsNeighbour` is that story.
Then 1,000 new seeds passed, from 1210002000 and 1210003000. Four reads of service met a dispute, and 52 keys were written again at the end. The second stays: a write that failed may indeed arrive later, and the book does not know when it did.

#### Namesakes were given uneven steps

Two tests of deletes had a namesake with the deleted meter's own steps: 70, 71, 72, 73 beside 100, 101, 102, 103. A known bug's test asked the opposite of such input, so no rule could pass all three, and keeping an exchange is the safer error.
But the change of input hid what the fix costs. That namesake was measured at 3. Now the deleted meter's exchange stays, and it gets an estimate of 2, with a mark. Two steady loads are enough for that.

`TestKnownBugADeleteLeavesAnExchangeToANamesakeWithTheSameSteps` has such input again, and fails outright on a wrong figure with no mark.
What was left of the known bug had no test either, and now has `TestKnownBugARefilingWithOtherStepsLosesItsExchange`.

#### The grace of a stuck step

`TestReadsWaitForAStepOnlyAfterAnOutage` asked that no read fail just after a step was overdue. With its period of 30 days that was the bug itself. It now asks so at every second before, and a new test bounds the lateness. Both are right, and each caught a change of the bound, one from each side.

But the old line was also this package's only hold on the 15 s that short periods keep. With that grace cut to 5 s, or raised to 58 s, all its tests passed. `TestWithAShortPeriodAStuckStepOutlastsAnElection` fails on both.

#### The health check passes over old floors

The simulator's health asks that three keepers have flushed up to the highest floor that any node knows. It now leaves out floors from the first range's earlier epochs.
That is right for a range that is founded again, whose new log has other indexes. It is wider than that needs, since every accepted loss raises the epoch.
The newest route's floor still counts, as does that of every seat in its epoch, and no check of answers was changed.

Another model has since narrowed it to the epochs before an order to found the first range again. No storm gives that order, so their check is as it first was. The stories of losses, forks and foundings pass.

### As strict, or stricter

| change | verdict |
|---|---|
| The shutdown with a failed disk has five nodes, and had six. | Stricter: the node must exit. The old test, unchanged on six nodes, no longer showed the bug in 4 runs of 4, so the size hid nothing. What is left needs the seats to be replaced first, which it never waited for. It has six again, and `TestKnownBugAShutdownPassesOverAFailedNodeThatHasBeenReplaced` shows the rest. It did in 18 runs of 20, and in 5 of 20 on busier cores, so it is marked as showing now and then. Its wait for the replacement may end too early. |
| Three known bugs of shutdowns, and one of pulls, became stories. | Stricter: eight seeds, more restarts, the late machine must be replaced in the end, and the pull must have every point. |
| The late correction, merged twins, the refiled point in doubt and the purge became ordinary tests. | As strict or more. The first also requires its refusal, and the last its value. |
| The shifted refiling became an ordinary test. | It keeps the old case and demand, and also requires a mark. It leaves out a single step that is both shifted and scaled. |
| `TestKnownBugADeleteBeforeAWriteCanLeaveItsPointsInDoubt` writes its reading first. | Fairly narrowed. The old story is an ordinary test, which also checks the value. |
| The known bug of drivers is now ADBC's alone. | Fairly narrowed. The join is an ordinary case, beside joins that must still need the attributes. |
| The hand-over stalls disks for 400 ms, and did for 100. | As strict. It still fails unless a piece is left unknown, and 100 ms is a test of its own. |
| The client's tests run on virtual time. | No assertion changed. They no longer meet real sockets or real delays, which is left to the tests of processes. Those that stay on sockets wait 5 minutes. One loses its run under the race detector, and two gain one. |
| The stalled client makes 100 calls under the race detector. | That is still 25 MiB against a limit of 3, and the plain run has 400. |
| The server's own deadline counts from after the dial. | As strict. |
| The tests of the cache of settings give it a second source, which says that nothing has changed. | Their assertions now hold given that word. A new test requires an error without it. |
| The simulator's gatherers use the product's rule for being cut off, its joiners the client's later rounds, and the model of bursts the class of checks. | Closer to the product. |
| `meterlab bench` also reads back each driver's own meters. | Stricter, though by a sample of 20,000 in all. |
| Planted bugs follow their lines. | Each still takes out its rule. The nine that had moved were run, and were caught. |
| The suite lowers the priority of tests that watch no clock, and overlaps its stages more. | No test is dropped. Tests of processes meet more load at their start. |
| The rest follow renamed functions, share their set-up, or add cases. | As strict. |

## The last changes of version 7

A model that wrote none of these judged them, the first by planting six faults and the others by reading.

| change | verdict |
|---|---|
| Two tests of slow keepers bar a peer by a congested answer of 0.2 s, as a prompt one no longer does. | As strict. The old and new tests caught the same four faults, and missed the same two. |
| `featurecheck.py` lets a hold that runs out last 10 s, and not 25. | As strict, by the manual's rule for version 7. |
| The simulator's excuse for disputed readings, and its health floor | Stricter. |
| The simulator's delete fails on the new refusal. | As strict. |
| Five adapted scripts: a transformer, a revoked token, the upgrade's table, a cut-off delete and a payer | As strict, or stricter. |
| The script of live statements in a restore accepts a refusal. | **Weaker on service,** and stricter on missing rows. |
| The script of an old debt meets a right refusal. | **Weaker:** it no longer reaches its race. `TestADebtFromBeforeUniqueIDsUndoesNoLaterWrite` does. |

The test of presplitting the directory went with that change's revert. Nobody else judged one more: a test may now stop its own gateway, whose clean-up then skips it.
