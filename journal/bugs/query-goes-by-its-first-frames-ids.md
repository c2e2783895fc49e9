# A query of all feeders dropped points, with ids per feeder

**Found by** two models, one checking recorded calls and one testing the operator's tools.

**How it showed.** One id was in use with no feeder and on feeder 7. After `declare ids per-feeder`, up to half of the answers of `all` lacked feeder 7's points, with no mark. It took no fault.

**Cause.** A split had left a range with no keys before the empty feeder, and declarations were not sent there. A query took the rule of ids from its first frame, which often came from that range.
It then dropped a named feeder's point as a repeat of the empty feeder's. Any half-spread declaration could do the same.

**Fix.** A query goes by the rule that joins least among its frames so far, and a frame is heard before its points are read. Frames of keys that can hold no reading or directory entry are not heard.
A summary that has merged part of a meter when the rule changes fails, and says to ask again. A meter is read again after a move under any rule.
Declarations go to the whole space of points. Nodes check the first range of points, and any that is marked after a loss, as they did the directory's first. So ranges that already lag are told within about 20 s.

**Rejected.** A version in each frame would need the upgrade to be finished first, and would drop no less.

**What it costs.** One more node reads the declarations every 10 s, as does any that leads a marked range.

**Tests.** `TestNoPointIsDroppedWhileTheRangesRulesDiffer` and `TestADeclarationReachesTheRangeBeforeTheEmptyFeeder`.
`TestNoPointIsDroppedWhileTheRangesRulesDiffer` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
