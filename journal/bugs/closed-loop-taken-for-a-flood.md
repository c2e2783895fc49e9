# A long closed loop was taken for a flood

**Found by** the project, which had [accepted it](../flow-control.md#what-a-line-should-do).

**How it showed.** In a model, some queries of 3,000 workers failed, though in turn each would have waited 2 s of its 3.

**Cause.** A line let newcomers go first as soon as its head had used a third of its time. In a closed loop that starves the rest.

**Fix.** It does so only if it is still growing, or its head has used five sixths. A flood just over capacity may therefore wait 2.5 s before it is recognized.
A loop that is still adding workers at that length looks like a flood, and is then treated as one for as long as it lasts.

**Test.** `TestALongClosedLoopIsNotTakenForAFlood`.
