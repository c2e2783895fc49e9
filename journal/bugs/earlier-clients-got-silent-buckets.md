# Clients of a8378ce3 got rows of zeros from upgraded nodes

**Found by** a model that reviewed [the fix for quiet meters](quiet-meter-leaves-a-total-unmarked.md). No release had it.

**How it showed.** During a rolling upgrade, the earlier program's commands and gateways gave a total an extra row with a `sum` of 0, at the end of each silence.
Their SQL failed at an overflow with "a keeper's groups are malformed".

**Cause.** Keepers sent silences, and word of an overflow, to whoever asked. To pass the earlier program's checks, silences were dressed as loads: a sum of -0, and counts inside NaNs.

**Fix.** An asker sets `Spec.Extras` in its scans once the cluster is at version 5, and only then gets them. Silences have a record layout and counts of their own.

**Rejected.** Going by the versions in the connection's handshake would give the marks a little sooner, but only from some of a range's keepers.

**Cost.** Until `upgrade finish`, keepers mark no silence and tell of no overflow, as at a8378ce3. `TestKnownBugAtVersion4KeepersTellOfNoSilenceOrOverflow`.

**Tests.** `TestNoExtrasAreAskedForOrSentAtVersion4`, and `TestVersion4`, which has its released input again. Both fail without the gate.
`experiments/mixed-versions/totals.sh` asks with both programs at each stage of a real upgrade. It showed the extra rows before, and passes now.
