# Restarts made a sound cursor stale

**Found by** a model testing pulls of changes.

**How it showed.** After 40 restarts of the whole cluster, a cursor was refused as that of a copy or of rolled-back disks.

**Cause.** Each restart begins a branch, and a range kept 32.

**Fix.** From version 5 it keeps 4,096 more, for cursors alone. A report has only those back to the cursor. Past that, the refusal gives the true reason.

**Rejected.** Believing a cursor from before all known branches, as seats do, would let a copy's pass.

**What it costs.** About 16 bytes in each range's state for each restart.

**Tests.** `TestACursorOutlastsThousandsOfRestartsAndIsThenCalledOld`, which was a known bug's test and showed it, and `TestFromVersion5ASnapshotKeepsEarlierBranches`.
