# A daily counter that moved at midnight was in doubt on both days

**Found by** a model testing [an earlier fix](near-feeders-were-surely-one-or-two.md), which caused it.

**How it showed.** 100 counters moved with no gap and no overlap. Both days had the right `sum`, and a `count` of 0.

**Cause.** The reset fell between the feeders, so neither's own readings excused it, and any clash between a counter's feeders was a doubt.

**Fix.** Where one stay ends and the next begins from zero, the register judges the step, as it does on one feeder.

**Test.** `TestACounterThatMovesAtMidnightIsSure`.
