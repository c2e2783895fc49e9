# A flooded range moved a keeper before it split

**Found by.** The project, as a test that failed for some seeds.

**How it showed.** In 4 of 48 simulated floods the range had not spread after ten seconds.

**Cause.** A full leader holds back what its followers get, so they looked idle. The range moved a keeper, which took seconds to catch up, and no split can be made meanwhile.

**Fix.** A range that fills a leader just given it counts as filling any machine, and a new leader moves no keeper for a second. 2 of 80 other seeds still fail: in one a move for balance began with the flood, and in the other the lead was passed for balance.

**Test.** `TestAnOverloadedRangeKeepsItsLeaderAndSpreads`, whose first seed fails without it. `TestAFloodThatMeetsAMoveIsServedAtCapacity` is expected to fail.

Later its second seed left a right half with no leader for 0.7 s: a seat that was counted on for the split was twenty entries behind. A split now waits for a majority within sixteen. Of 32 runs, 1 failed before and after these changes, and 2 in between.

## A closer look

Of 200 runs, 7 still failed, so any change of timing had about one chance in eight of failing the test. Their traces showed four causes.

| cause | fix | test |
|---|---|---|
| Commits rested on a new keeper that was still replaying, and the seats counted on for a split were sixteen entries, or half a second, behind. The right half had no leader meanwhile. | A split waits for a majority that has all that is committed, and is not replaying. | `TestASplitWaitsWhileCommitsRestOnASeatThatReplays` |
| A move for balance began between the probes of a range that writes had made hot. | It waits for them. | `TestNoMoveForBalanceHoldsUpAHotRangesSplit` |
| A range that was turning work away was looked at only every 0.75 s. | It is looked at in each plan. | `TestARangeThatFillsItsKeepersIsSplitInTheSecondPlan` |
| Both halves passed the lead to one heir, or moved to one idle machine. | A leader allows for the lead that it has just passed, and prefers machines that are not copying. | `TestTwoHalvesLeaveAFullLeaderForDifferentMachines` |

Keeping a new leader from passing the lead on made it worse (6 of 100). So did counting each plan as a probe (7 of 200), which let moves begin again. Preferring machines that share no range with the leader piled copies on the few that were left (4 of 240).

**What is left.** Of 200 runs on new seeds 2 fail: one is slow to spread, and one to recover. No half went without a leader for over 0.2 s. Two leaders can still choose the same idle machine at the same moment, and the range then spreads a round of moves later.
