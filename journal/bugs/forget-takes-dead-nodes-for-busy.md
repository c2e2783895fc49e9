# `node forget` took nodes that had just died for busy ones

**Found by** CI, in which `TestThreeLostNodesNeedTheLossAccepted` failed once, at fe1b8885.

**How it showed.** Three nodes were killed. A third of a second later, forgetting one failed, as the order had not reached the other two.

**Cause.** The [check for busy nodes](forget-passes-over-busy-nodes.md) went by who is heard, and partners take a moment to miss a node. A closed port failed the second question at once.

**Fix.** Before it fails, the command waits up to 10 s to see whether those nodes are still heard.

**Test.** `TestForgettingNeedsNoNodeThatHasJustDied`, which fails without the fix.
