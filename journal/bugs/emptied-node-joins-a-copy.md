# An emptied node with `--cluster` joined a copy

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** In a blackout, a copy called at an emptied node's address. The id was right and no seed answered, so the node joined the copy.

**Cause.** `--cluster` took the word of any caller with that id.

**Fix.** It takes none from a caller that is [astray](drill-writes-reach-the-original.md).

**Second fix.** A copy that had run, after forgetting that node, still enlisted it. With [stamps](../stamps.md) a copy cannot run, and no empty node joins through one.

**Test.** `TestAnEmptiedNodeJoinsNoCopyThatHasYetToRun`, `TestAnEmptiedNodeJoinsNoCopyThatWasToldToRunWithoutIt`.
