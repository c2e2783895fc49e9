# A claim that lapsed lifted the marks of an interrupted restore

**Found by** a model testing the two requests of a restore over HTTP, which brought it in.

**How it showed.** A restore was interrupted while it verified, and then a first request had no second. After 30 s the history read as whole and empty, and readings that had come meanwhile had the repeat refused.

**Cause.** The claim took the mark over, and withdrew it as its own.

**Fix.** A mark records whether only such claims have made it, and they withdraw no other.

**Test.** `TestAClaimThatLapsesLiftsTheMarksOfOtherClaimsOnly`.

**Again.** A model testing this fix found the same harm from a repeat that fails while it verifies, which withdrew the marks as a first run does. A mark now records that it was inherited from a run that had begun, and no run withdraws such a one.
The error says that the keys stay marked. `TestARepeatThatFailsLeavesTheMarksOfAnInterruptedRestore`, `TestARunWithdrawsNoMarkOfAnEarlierOneThatHadBegun`.
