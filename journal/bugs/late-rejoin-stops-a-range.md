# A late Rejoin entry stops a range that has three seats up

**Found by** a model testing the fix for [an old start that is taken back](old-start-is-taken-back.md), which caused it.

**How it showed.** One node was dead, and a second stopped cleanly. Its next start reached only the leader, which had just been cut off, and was killed. Its third start resumed by its farewell, and was cut off. The other three served again. Then the cut moved to one of those.

The restarted node warned of another process, though no name was reused. Reads and writes failed with three seats up, until a fourth was back. Nothing was lost. It showed in 3 of 3 runs, in none of 2 without the short start, and in none of 3 before that fix.

**Cause.** The leader still held the short start's Rejoin entry, and committed it without the seat. The third start lacked the admission of another start, so it took itself for a process that had been frozen. It went back into recovery, which needs three others.

**Fix.** Only a higher rank now stops a seat. A start claims one after its first entry has committed, and from then on no farewell can clear a later start.

**Test.** `TestALateRejoinEntryStopsNoRangeWithThreeSeatsUp` fails under all eight seeds without the fix.
