# Two slow meters with one id were a third short in an hour

**Found by** a model testing [an earlier fix](slow-meter-in-a-short-total.md).

**How it showed.** Meters of 5 and 7 kW on two feeders share an id, and report every two hours. An hour had 12 within a day's total, and 8.08 alone.

**Cause.** A series counted as fitting the margins if its holds ended at the same times. Its next reading lay beyond them, so it seemed to have moved, and its hold ended at the other feeder's reading.

**Fix.** Once a total knows which meters are on several feeders, keepers name those of their series that hold to the window's end and go on beyond the margin. They are read in full.

**Rejected.** Naming every such series at first would take in each hourly meter that has missed a reading. A large site has too many.

**Cost.** One more scan of the meters that are on several feeders, or that are asked for by name.

**Test.** `TestTwoSlowMetersWithOneIdHaveTheSameLoadInAShortWindow`.
