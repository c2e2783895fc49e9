# A restore that was never confirmed did harm

**Found by** a model that checked the promises against a record, at 1d8fd2f9. Over HTTP a restore takes two requests, and the manual said that the first changes nothing. It claims the restore's keys for 30 s, and that did three kinds of harm.

| how it showed | cause | fix |
|---|---|---|
| A new cluster refused all writes for those 30 s. | The claim had [the hold for the backup's rules](an-interrupted-restore-held-all-writes.md), though it gives none. | None stands. See below. |
| Every cursor of those ranges was refused for good, as after a restore. So too after a restore that was refused for a damaged backup. | Cursors went by the index of the last step of any kind, which is also the fence for late writes. | From version 7 a range keeps the index from before a run of claims and withdrawals, and cursors go by that. |
| If the gateway stopped meanwhile, even by SIGTERM, the marks stayed. Queries, loads of attributes and backups failed. | The claim lapsed by a timer in that process. | A client that closes first withdraws its claims, for up to 3 s. |

The second also met a restore that succeeded in under 30 s: its claim's timer then ended the cursors that had been taken since.

**A fix that was undone.** The first request took a hold of no times in every range, which the second widened. A model that tested this found that live readings between the two were then saved under a tag that the backup ignores, with no error.
Refusing the second request if any had come would make the operator found the cluster again. Collectors outlast 30 s of 503, so the hold is the least harm. It only meets a new cluster, and the manual now states it.

**What is left.** A gateway that is killed, or is cut off when its one try to withdraw comes, or a `shutdown`, still leaves the claim, which `status` shows as an unfinished restore. Leaders could withdraw claims by their own timers, but each would do so alone, at its own time and anew after a failover. That is a new mechanism, and was not built.

A first request that comes while the same restore runs still takes its marks over, and so ends it. Ranges cannot tell that run from an interrupted one, which the request must be able to resume.
It could quote the running one's number in place of taking over, but ranges may hold different numbers after an interrupted claim, and a consent has room for one.

**Tests.** `TestOnlyARestoreThatMayWriteEndsCursors` and `TestAGatewayThatStopsWithdrawsAnUnconfirmedRestore` each fail without their fix. `TestNoReadingIsSavedByOldRulesBetweenARestoresRequests`. `TestKnownBugAnUnconfirmedRestoreOutlastsAKilledGateway`, `TestKnownBugALateFirstRequestEndsARunningRestore`.
