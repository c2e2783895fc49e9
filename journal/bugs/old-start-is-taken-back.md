# Peers that restart take an old start back

**Found by** a model testing nodes whose name was taken.

**How it showed.** A node froze, an empty machine took its name, and the other four were restarted in turn. The second then stopped and the first woke. It ended with a panic in Raft, whose leader had the second's progress.

**Cause.** Peers remember only in memory that a start is over. The first ran on without recovering from what the second had done in its name.

**Not fixed.**

**Test.** `TestANodeWhoseNameWasTakenStartsAgainThoughItsPeersHaveRestarted` is expected to fail.
