# Live readings starve a slow backfill

**Found by** a model testing the core. It is open.

**How it showed.** `meterline write` of 100,000 old points stored none in 30 s while their series got a reading each second: in all three runs at 1 Mbit/s, in one of two at 2, and not in one at 4.

**Cause.** A leader knows only the newest time that was written to a series, so it must compare a backfill with every batch since the entry that its sender had seen.
It keeps those for 5 s. A slower piece is turned back, and takes as long the next time.

**Fix.** None was tried. Keeping batches longer would only move the limit. Remembering the oldest time too would change the check that keeps a late write from undoing a correction.

**Test.** `TestLiveReadingsStarveNoSlowBackfill`, simulated, is expected to fail.
