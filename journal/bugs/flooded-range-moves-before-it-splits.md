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

## A keeper that moved just after the lead

The second seed failed again when timings shifted. The lead had been passed on, and 1.2 s later the last leader's machine still reported itself full, so its keeper moved. That keeper was still replaying when the range split, and held up both halves for 7 s.
A run on 16 machines had the same sequence in a first load, and one range then grew to 670 MB where its limit was about 60.

A leader that has just been passed a range, and gives it over half of its machine, now moves no keeper for 3 s. Of 60 runs none failed. Waiting only while the range was being probed mended nothing (3 of 60 failed), as the probes start again whenever the load wavers.
The 16 machines were not run again.

## The same move, for balance

That wait held back only moves for overload. When timings shifted once more, the second seed passed the lead at 4.5 s, and 1.2 s later made a keeper for balance, as the last leader's machine was at 2.35 times the mean load.
The range split at 7 s with that keeper still catching up, and no keeper moved to a further machine until 13.3 s. The balancer had not changed, and the suspects in presplitting and sweeps were not bisected.

The wait now covers a keeper's move for balance too. The test is unchanged, and its four runs pass.

At five times capacity, seeds 2, 12 and 22 failed among about 18 of 24 that ran before the trial was ended for time. With the fix, 1 to 6 and 12 pass, and the rest were not run but for 22.
**Seed 22 still fails as it did:** 2 s after the load fell all 170 writes were saved, but 143 within a second, where the test wants 153. It was not traced, and no seeds were run on the earlier code.

### Seed 22, traced

All the late writes were of feeders 23 to 33, whose two ranges one machine led. It had taken that lead at 12.7 s. At 13.4 s another range's leader gave it a third keeper's seat, presumably on a report from before, and that move lasted until 17.7 s.
Four moves for overload were under way when the load fell at 15.1 s, and the last ended at 18.4 s. One of its two ranges then split, inside the second that is judged, and its writers tried four seats in turn. The latest write took 1.4 s.

So it is the case above, of two leaders that choose one machine, and it is not mended. Other changes have since shifted the timings, and that seed passes, which shows nothing.
