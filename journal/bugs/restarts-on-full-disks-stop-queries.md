# Restarts while the disks take no byte stop queries (open)

**Found by** a model testing restarts and full disks.

**How it showed.** Another file filled all five disks, and the nodes were restarted one by one. Some ranges then answered every query with 503, usually after the fourth restart, in 8 of 9 runs.
Repeated blackouts did the same. Freeing space mended it at once, and nothing was lost. With no restart, queries went on.

**Cause.** A restart has the leader propose a Rejoin entry that no majority can sync. The seat is cleared by survey, takes the leader's log with that entry, and answers read checks with its end.
Once three seats answer so, every majority names an entry that cannot commit.

**Why it is open.** No small fix is plainly safe.

- *Answering with less.* Answering with the last applied entry was tried, and lets the test's query through. But a seat cannot tell that its disk is current, so it may have acknowledged any entry of the surveyed log before it restarted.
  It and two seats that lag would be a majority that misses an acknowledged write.
- *Proposing no Rejoin while a majority cannot sync.* Any other entry that was on its way when the disks filled does the same harm. Recovery would also come to depend on reports, which can be stale.
- *Passing over last entries that change no point.* That may be safe, but it changes the rule on which every read rests, and does not help if a write is among them.

**Test.** `TestQueriesGoOnAfterRestartsWhileDisksTakeNoByte` is expected to fail. It also requires a right answer before the restarts, and once space is freed.
