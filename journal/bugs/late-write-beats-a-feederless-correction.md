# A write that was given up replaced a later correction with no feeder

**Found by** a model testing the core.

**How it showed.** With a leader paused for half a second, 50 of 50 acknowledged corrections showed the value of a write that had timed out before they began.

**Cause.** The correction found no reading, and went to the empty feeder. The late write then landed under its own key, which nothing had written, and passed for the replacement.

**Fix.** Before a reading goes to the empty feeder, its keys on the meter's named feeders get a log entry that stores nothing, but that the leader counts as a write. Then it is looked up again.
An earlier write has by then been saved, and is corrected, or is turned back, and needs its sender to be still there.

**Test.** `TestALateWriteUndoesNoCorrectionWithNoFeeder`.
