# An emptied node with `--cluster` joined a copy

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** In a blackout, a copy called at an emptied node's address. The id was right and no seed answered, so the node joined the copy.

**Cause.** `--cluster` took the word of any caller with that id.

**Fix.** It takes none from a caller that is [astray](drill-writes-reach-the-original.md).

**What is left.** A copy that has run, after forgetting that node, and still calls it. The node has nothing but the id, and such a caller is just what its cluster would be after a move.
The only cure is for `--cluster` to follow no caller, which is its purpose. `TestAnEmptiedNodeJoinsNoCopyThatHasRun` is expected to fail.

**Test.** `TestAnEmptiedNodeJoinsNoCopyThatHasYetToRun`.
