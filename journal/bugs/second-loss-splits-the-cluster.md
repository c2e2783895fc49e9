# A second loss, while the first was marked, stopped the cluster

**Found by** a model testing replication and recovery.

**How it showed.** The command failed, all six nodes logged `another copy`, and every write got 503, also after a restart.

**Cause.** Emptied seats installed any log that was marked. So the log went back with no new epoch or rewound branch.

**Fix.** A fork accounts only for the processes that had empty disks when it was written. If more than two others have, the log is forked again.
An id for each consent was rejected: a consent can outlast its incident, and seats may hold different ones.

**Test.** `TestASecondLossForksTheLogThoughTheFirstIsStillMarked`.
