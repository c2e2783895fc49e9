# A lost range inside one series brought back an old retention

**Found by** a model testing [an earlier fix](resent-revives-an-old-retention.md).

**How it showed.** After `--accept-loss`, a retention that had been turned off was in force again, and removed 100 of 100 new readings. One series was larger than a range.

**Cause.** The setting is believed if some range of points lost nothing, which a read of one instant finds out. A range that lies inside a series has no key at that instant, so it was not asked, and passed for whole.

**Fix.** Such a range counts for nothing.

**Test.** `TestALostRangeInsideASeriesVouchesForNoRetention`.
