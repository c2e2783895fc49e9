# `restore --feeder` left out hidden corrections

**Found by** a model testing the operator's tools.

**How it showed.** From a8378ce3's backup, readings came with the value from before their correction, unmarked.

**Cause.** The corrections [lay on the empty feeder](version-4-hides-a-correction.md), which was not restored, so the survey found no pair.

**Fix.** The command compares the backup's empty feeder with the chosen ones. If values differ, it refuses, and asks for that feeder too.
A model testing the fix found that it left out clusters with ids per feeder, which it now covers.

**Cost.** For a backup from before version 5 that has readings with no feeder, the command reads those, and the chosen feeders' files of their times.

**Test.** `TestAFeederIsNotRestoredWithoutItsHiddenCorrections` failed without the fix.
