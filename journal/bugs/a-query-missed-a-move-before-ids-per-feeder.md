# A query missed a reading that moved just before ids became per feeder

**Found by** the simulator, in one of 600 seeds of `--ids` (1388).

**How it showed.** An answer of the empty feeder and two named ones lacked an acknowledged reading, and had no mark.

**Cause.** The named feeders were read first. The reading then moved to one of them, ids became per feeder, and only then was the empty feeder read. That query had lost its pins, but one that takes none does the same.
The check of what has changed is skipped under ids per feeder, and a query goes by the frame whose rule joins least. So one late frame turned off the check for all the earlier ones.

**Fix.** It is skipped only if every frame had ids per feeder. Which rule merges the feeders is unchanged.

**A wrong guess.** That the change of ids had wiped the rows of turns which tell of moves. The record of changes had the drop all along, and nobody asked it.

**Cost.** A long answer that overlaps both a change of ids and a delete can now fail.

**Test.** `TestAQueryMissesNoReadingThatMovedJustBeforeIDsBecamePerFeeder`, with a planted bug.
