# A range whose last whole keeper was leaving could settle no point in doubt

**Found by** CI, in seed 4294967301 of `TestGatheringSeeds`.

**How it showed.** A scattered write ended as unknown, with "this leader cannot compare the points with what the range holds". None of its points had been corrected or deleted, and a whole keeper was in reach.

**Cause.** Of three whole keepers, two were down and the third had been told to leave. The storm blocked all copies. A leaving seat ranked below a witness and below a keeper with a hole, so one of those kept the lead. A real copy can take hours.

**Fix.** A whole keeper that is only leaving ranks just below other whole keepers. It passes the lead on once one of them can take it.

**Not taken.** To pass the lead only when a point in doubt comes. The leaving seat would pass it straight back, unless both remembered why.

**Other causes.** The lead still shuns a last whole keeper that is stopping, slow, jammed, full, or the old seat of a move, and a witness leads while it bridges a partition.
Such a leader now asks [its trail](an-earlier-delete-left-points-in-doubt.md). If nothing has written the keys since the era began, no offer was saved, and it takes the points as a plain write. The ids must not have changed in that time, or one could have been saved on another feeder.
Spin has checked the rule only for feeders that are not joined, and `TRACES_NO_WRITE` leaves it out. `TestALeaderThatCannotCompareSavesAPointInDoubtThatNothingHasWritten` shows it.

**What remains.** Keys that the trail cannot rule out: those that are written, and readings no later than the range had when the term began. To settle them the leader would have to ask a keeper, which was not built.

**Test.** `TestTheLastWholeKeeperSettlesAPointInDoubtThoughItIsLeaving`. Without the fix, all 8 of its runs fail with that error.
