# Three replaced processes elected a leader of their own

**Found by** a model reviewing the design.

**How it showed.** It was argued, and then shown in the simulator in 5 of 8 seeds. Three copied nodes were each admitted, replaced by their originals, and cut off together.

**Cause.** A seat was known by its id alone, so the three were a majority that had never recovered, and began no branch.

**Fix.** Votes, read checks and other small messages say at which index their sender was cleared. A seat ignores a sender at another address than the descriptor's, if an admission of that seat, or the log's base, is later.
The last of the three to be admitted holds the entries that replaced the other two. A list of replaced starts in the range's state would do too, but changes the stored format. Appends need no such number, as the others have a later term than any replaced leader.
A new field in every message was tried first. Its few bytes in each append were enough to tip one seed of `TestAnOverloadedRangeKeepsItsLeaderAndSpreads` (88% prompt, where it wants 90%).

**Again.** A change of timing elsewhere showed it in one of the test's 8 seeds, and it had been there in 7 of 60. A seat that a survey cleared just as a leader admitted it still owed a branch, in an idle range for good, and so gave no index.
Now a seat whose own log has its address gives one too.

**Test.** `TestThreeCopiesThatWereEachReplacedElectNoLeader`.
