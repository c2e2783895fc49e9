# Large writes fail over slow links

**Found by** a model testing the core. Both cases are open, but one cause of the second is mended.

**How it showed.** `meterline write` of 100,000 points saved nothing in 30 s at 20 Mbit/s, while other meters of its range were deleted one by one. At 1.5 Mbit/s, with no deletes, it ended as unknown.

**Cause.** Each delete turns back every write on its way to the range, which then has 250 ms to arrive again.
In the second case the client sends the whole piece to further seats while the first copy is still going out. It also closed a session whose backlog took over 10 s, however well that moved.

**Fix.** A client's 10 s now count from the last bytes that the kernel took, until its calls' deadlines have passed. Of 40 writes at 1 and 1.5 Mbit/s, 8 then failed, against 20 before.
None was tried for the rest. A range remembers no deleted key, so it cannot tell which writes a delete concerns, and smaller pieces would only move the limit.
Longer patience would slow the notice of a dead leader.

**Test.** `TestARequestThatIsSlowToSendKeepsItsSession` fails without the fix. For the rest, `TestDeletesOfOtherKeysStarveNoSlowWriter`, and `TestAPieceThatIsSlowToSendIsSentOnce`, which shows the further copies. Both use the model cluster, and are expected to fail.
