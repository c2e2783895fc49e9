# An emptied seat counted before it had synced

**Found by.** The project, by argument. A model trying leads showed it on real nodes.

**How it showed.** With its log held up, an emptied node was healthy in `status` for a second, and `/ready` gave 200 for good.

**Cause.** A seat reported, and counted as cleared, as soon as its recovered log was in memory.

**Fix.** Both wait for the ticket of that log. Waiting for the latest ticket would starve a busy seat.

**Test.** `TestAnEmptiedSeatCountsOnlyOnceItHasSynced`.
