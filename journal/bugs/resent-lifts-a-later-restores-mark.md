# `loss resent` lifted the mark of a restore that began meanwhile

**Found by** a model reading [an earlier fix](resent-leaves-its-own-mark.md).

**How it showed.** On a mock cluster, a restore claimed keys while the command waited for its survey, and the command lifted that mark. Answers would then lack the rest of the backup, unmarked. It was not shown on processes.

**Cause.** After the survey the command reads the marks again, and told later ones from its own only by the epoch, which a restore does not move on.
That was already so for the lost keys, and for an empty feeder that had had no loss. The earlier fix added one that had.

**Fix.** After that reading, it asks those ranges for their restores, and fails if one is not among those that it gave up. A restore that begins later still changes the mark's index, so the range refuses to lift it.

**Cost.** One more round to the marked ranges. A restore that begins before the command has stopped the others is given up with them. A partial one that begins and ends within the survey is [told by a count](resent-lifts-a-partial-restores-mark.md).

**Test.** `TestResentLiftsNoMarkOfARestoreThatBeganDuringItsSurvey` failed in all three cases without the fix.
A first version asked about keys beyond the points, which the mock allowed and real nodes refuse. The process tests of accepted losses showed that.
