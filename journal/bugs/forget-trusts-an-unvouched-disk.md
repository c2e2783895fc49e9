# Node forget trusted a disk that nobody vouched for

**Found by** the project, by argument, and filed as a limit. A model reviewing those proposed this fix.

**How it showed.** Three of five nodes saved a write. After a blackout, one was rolled back and two were forgotten. The range resumed without the write, and with no mark.

**Cause.** With under eight partners, the command only printed that the disks were taken to be current, and went on.

**Fix.** It refuses if a range would be left with three logs, one of which is unvouched and has not run since its node started. The operator then gives `--disks-are-current`, or marks the disk as old.
Nodes report those logs from version 5 on.

**Cost.** In a small cluster, a blackout that two machines do not survive takes a second run of the command. One lost machine, or two beside three that ran on, needs no flag.

**What remains.** A false `--disks-are-current`; a rollback that eight partners have missed; and one beside two emptied disks, which involves no command.
In each, the survivors hold the same bytes as if the write had never been sent, and then they owe service.
A model testing the fix lost 100 of 200 points with two disks rolled back and one machine forgotten. Asking then too would put the flag on every such command in a small cluster, and has not been tried.
The command also cannot judge a disk that is started only after it. A race in the test showed that, and it now waits for its nodes.

**Test.** `TestForgetTrustsNoDiskThatCouldUndoAWrite`. `TestBlackoutWaitsForAMissingNodeUntilItIsForgotten` now demands the refusal, and then gives the flag.
