# Large writes fail over slow links

**Found by** a model testing the core. Both cases are open.

**How it showed.** `meterline write` of 100,000 points saved nothing in 30 s at 20 Mbit/s, while other meters of its range were deleted one by one. At 1.5 Mbit/s, with no deletes, it ended as unknown.

**Cause.** Each delete turns back every write on its way to the range, which then has 250 ms to arrive again.
In the second case the client sends the whole piece to further seats while the first copy is still going out, and its sessions are closed. What closes them was not traced.

**Fix.** None was tried. A range remembers no deleted key, so it cannot tell which writes a delete concerns, and smaller pieces would only move the limit.
Longer patience would slow the notice of a dead leader.

**Test.** `TestDeletesOfOtherKeysStarveNoSlowWriter`, and `TestAPieceThatIsSlowToSendIsSentOnce`, which shows only the further copies. Both use the model cluster, and are expected to fail.
