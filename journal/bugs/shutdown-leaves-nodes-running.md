# `shutdown` succeeded while nodes ran

**Found by** models testing shutdowns, and reading the design.

**How it showed.** The command exited with 0 though a node whose disk had failed still ran, and did not name a frozen one. Under a supervisor that always restarts, the cluster served again 10 s later, so cutting the power would have been a blackout.

**Cause.** A node that cannot open its folder refused every call, and passed for dead. Nothing looked for a new start after the exit.

**Fix.** The command also sends the exit to the silent nodes that others' ranges name, and a node with no disk obeys it. Those that still do not answer are named.
It then waits 2 s, and fails if any node has a new start. `--linger`, which the chart sets, keeps the process idle after a shutdown, so that its supervisor has nothing to restart.

A note on the disk that holds the next start back was rejected: a node cannot tell a supervisor's start from an operator's, and the manual promises that the usual start is enough.

**Cost.** The command takes 2 s longer. A supervisor that waits longer than that is not noticed. A node with a failed disk whose seats have all been replaced is no longer known to the others, and is not stopped.

**Tests.** `TestAShutdownStopsANodeWithAFailedDisk`, `TestAShutdownNamesAFrozenNode`, `TestAShutdownFailsIfASupervisorUndoesIt`, `TestNodesThatLingerOutlastAShutdownAndServeNothing`. The chart has still not run on Kubernetes.
