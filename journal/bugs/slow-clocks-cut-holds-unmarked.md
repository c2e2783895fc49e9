# Slow clocks cut a total's last holds, unmarked

**Found by** a trial with wrong clocks in [the final check](../final-check.md).

**How it showed.** With two of three answering clocks slow, and no reading dated after them, a total's last bucket ended early, with `estimated` 0.

**Cause.** The present is the median of the clocks. Only a later reading marked it as doubtful.

**Fix.** The bucket that it cuts is also estimated if the asker's clock, or the third slowest node's, is over 3 s later. `TestHoldsThatThePresentCutsAreEstimatedIfClocksDiffer`.

**Cost.** An asker whose clock is fast gets that mark too.

**Still open.** If the asker and three nodes are slow together, the answer is the one that was right at the time which they tell, and has no mark.
Marking every hold that the present cuts would end that, but would mark every sound meter in every live total. Going by any one later clock would let a single node do so.
`TestKnownBugClocksThatAreSlowTogetherCutHoldsUnmarked`.
