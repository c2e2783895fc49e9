# A piece that was slow to send was never cut

**Found by** `TestReadingsAsOldStarveNoSlowBackfill`, once other changes had shifted its schedule.

**How it showed.** A backfill on a slow link was turned back every 7 s, until its minute was over.

**Cause.** Such a piece is cut into parts, but only if no attempt is open when it is turned back. This one also went to the four other seats, and was sent again at once, so some attempt always was.

**Fix.** It now waits for those attempts to end, for at most as long as the leader's took.

**What it costs.** Beside a silent seat, such a piece is repeated half as often.

**Test.** That story, unchanged.
