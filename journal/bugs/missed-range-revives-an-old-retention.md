# A range that missed `retention off` brought the old period back

**Found by** a model reading an earlier fix, and then shown on nine real nodes.

**How it showed.** `retention off` could not reach some ranges, and said that the setting stood. The first range's keepers were then lost. After `--accept-loss` the old period was in force.

**Cause.** A range of points that had lost nothing was believed to hold the last setting. It holds only the last that reached it.

**Fix.** After a loss in the first range, a period is never believed: the retention is `unknown`, and removes nothing until it is set again. Only `off` is still brought back.
Nothing that survives can tell whether a later change was made, so the cost falls on every such loss, also where the period was right.

**Test.** `TestARangeThatMissedAChangeBringsBackNoOldRetention`, `TestARangeThatLostNothingBringsBackARetentionThatIsOff`.
