# `write` counted one reading as two

**Found by** a model testing readings with no feeder.

**How it showed.** A file had a reading both with and without its feeder. One point was stored, and `write` said 2.

**Cause.** It counted its batch, but the client merges the two in a copy of that.

**Fix.** `Batch.Saved` says how many were stored, and `write` and `import` go by that. A reading that comes again in a later batch is written, and counted, again.

**Test.** `TestAReadingWithAndWithoutItsFeederIsCountedOnce`.
