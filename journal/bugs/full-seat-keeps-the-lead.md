# A seat on a full disk kept the lead, and refused all writes

**Found by** the simulator, in 1 of 4,500 new seeds.

**How it showed.** A node restarted with a full disk and was elected. Its range took no writes, though four seats had room.

**Cause.** A seat [reports only once it has synced what it recovered](healthy-before-the-sync.md), and a leader with no report of its own looked for no successor.

**Fix.** Such a leader counts as unfit, and passes the lead on.

**Test.** `TestASeatThatIsElectedBeforeItHasSyncedItsRecoveryPassesTheLeadOn`.
