# `write` lost untimed lines in a stall

**Found by** a model testing the connectors.

**How it showed.** A pipe of one reading a second met a stall of 7 s. The command said that it had saved 11 points, and 6 were stored.

**Cause.** Lines were dated when they were parsed, which waited for the write in flight. Those that had queued got one time, and replaced each other.

**Fix.** A line is dated as it arrives. One that would still replace another of the same run is refused by name, and the count leaves out points that their batch replaced. Two timed lines for one key in different batches still count twice: knowing that would take memory for every key.

**Test.** `TestWriteDatesLinesAsTheyArriveThroughAStall`, `TestWriteSavesNoStumpAndCountsWhatIsStored`.
