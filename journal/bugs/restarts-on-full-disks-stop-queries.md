# Restarts while the disks take no byte stopped queries

**Found by** a model testing restarts and full disks.

**How it showed.** Another file filled all five disks, and the nodes were restarted one by one. Some ranges then answered every query with 503, usually after the fourth restart, in 8 of 9 runs.
Repeated blackouts did the same. Freeing space mended it at once, and nothing was lost. With no restart, queries went on.

**Cause.** A restart has the leader propose a Rejoin entry that no majority can sync. The seat is cleared by survey, takes the leader's log with that entry, and answers read checks with its end.
Once three seats answer so, every majority names an entry that cannot commit.

**What was rejected.** No change to the read check is plainly safe.

- *Answering with less.* Answering with the last applied entry was tried, and lets the test's query through. But a seat cannot tell that its disk is current, so it may have acknowledged any entry of the surveyed log before it restarted.
  It and two seats that lag would be a majority that misses an acknowledged write.
- *Proposing no Rejoin while a majority cannot sync.* Any other entry that was on its way when the disks filled does the same harm. Recovery would also come to depend on reports, which can be stale.
- *Passing over last entries that change no point.* That may be safe, but it changes the rule on which every read rests, and does not help if a write is among them.

**Fix.** The entry can now be synced. The ballast did not help, since deleting it gave its room to whatever was filling the disk. The log keeps four files of zeros, and renames one to be its next when it finds no room.
There are four because a start cuts off the rest of the one in use; keeping that would have changed how a torn tail is mended. The first failure still goes to the caller, so that a quota stops point writes before they take the reserves.
The root range skips its pulse on a reserve: at about 8 KiB each 5 s, pulses would by calculation take all four in 43 minutes.

**What is left.** The reserves are finite, and a file system that copies on write cannot overwrite them.

**Tests.** `TestQueriesGoOnAfterRestartsWhileDisksTakeNoByte`, which a planted bug fails, and `TestRetentionCanBeSetAndNodesRestartedWhileNoFileCanGrow`. The log's `TestRandomOperations` cuts the power at each step of taking a reserve.
