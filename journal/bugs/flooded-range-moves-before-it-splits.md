# A flooded range moved a keeper before it split

**Found by.** The project, as a test that failed for some seeds.

**How it showed.** In 4 of 48 simulated floods the range had not spread after ten seconds.

**Cause.** A full leader holds back what its followers get, so they looked idle. The range moved a keeper, which took seconds to catch up, and no split can be made meanwhile.

**Fix.** A range that fills a leader just given it counts as filling any machine, and a new leader moves no keeper for a second. 2 of 80 other seeds still fail: in one a move for balance began with the flood, and in the other the lead was passed for balance.

**Test.** `TestAnOverloadedRangeKeepsItsLeaderAndSpreads`, whose first seed fails without it. `TestAFloodThatMeetsAMoveIsServedAtCapacity` is expected to fail.

Later its second seed left a right half with no leader for 0.7 s: a seat that was counted on for the split was twenty entries behind. A split now waits for a majority within sixteen. Of 32 runs, 1 failed before and after these changes, and 2 in between.
