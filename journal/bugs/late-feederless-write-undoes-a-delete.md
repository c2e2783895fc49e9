# A given-up write with no feeder brought back a deleted reading

**Found by** a model testing the core.

**How it showed.** A write with no feeder was held up and given up. The reading was sent with its feeder, and deleted there. The first write then arrived, and its value stayed.

**Cause.** A delete turns back late writes only in the ranges that it changes. It reached the empty feeder only for copies that were stored already.

**Fix.** Before it searches for copies, a delete that names feeders has each leader of the empty feeder commit an empty entry. Earlier writes to that feeder are then applied, and found, or need their sender again.
A later leader takes that entry for a write of every key, so no state is stored. An empty delete would have done the same, at the cost of a flush, and of the files of any keeper that is away.

**Cost.** One entry in those ranges, at most ten a second, and a round trip more for their writes with no feeder.

**Test.** `TestALateWriteWithNoFeederUndoesNoDelete`, `TestAnAbandonedWriteWithNoFeederIsShutOutForADelete`.
