# Node forget trusted a disk that nobody vouched for

**Found by** the project, by argument, and filed as a limit. A model reviewing those proposed this fix.

**How it showed.** Three of five nodes saved a write. After a blackout, one was rolled back and two were forgotten. The range resumed without the write, and with no mark.

**Cause.** With under eight partners, the command only printed that the disks were taken to be current, and went on.

**Fix.** It refuses if a range would resume with fewer than three logs that are vouched for, or have run since their nodes started. The operator then gives `--disks-are-current`, or marks the disk as old.
Nodes report those logs from version 5 on.

**The first fix was too narrow.** It asked only if three logs were left. A model testing it lost 100 of 200 points with two disks rolled back and one machine forgotten.

**Cost.** In a cluster of under nine, a blackout that any machine does not survive takes a second run of the command. Lost machines beside three that ran on need no flag. The fault run now gives it too.

**What remains.** A false `--disks-are-current`; a rollback that eight partners have missed; and one beside two emptied disks, which involves no command.
In each, the survivors hold the same bytes as if the write had never been sent, and then they owe service.
The command also cannot judge a disk that is started only after it. A race in the test showed that, and it now waits for its nodes.

**Test.** `TestForgetTrustsNoDiskThatCouldUndoAWrite`, `TestForgetAsksUnlessThreeDisksAreSurelyCurrent`, and `TestForgettingOneNodeTrustsNoTwoDisksThatCouldUndoAWrite`, which failed under the first fix. `TestBlackoutWaitsForAMissingNodeUntilItIsForgotten` now demands the refusal, and then gives the flag.
