# A delete beside a long merge crashed a keeper

**Found by** a model testing the core.

**How it showed.** `panic: slice bounds out of range [-1:]` as a long merge ended, at about one timed delete in fifty.

**Cause.** A step first ends a long merge that a delete has overtaken, and then plans. A delete that landed between the two had the brief lane *spare* a file of that merge,
which puts a new layer in the old one's place. The merge then looked for its last input in vain. Had it lost another input, it would have left that and the later ones in the view, beside its own files.

**Fix.** No layer of a running merge is spared. And a merge replaces its inputs only if all are still in the view, whoever may have taken one.

**Tests.** `TestADeleteThatLandsWhileTheBriefLanePlansLeavesALongMergeSound` forces the order. `TestAMergeThatHasLostAnInputIsGivenUp` gave the same panic without the fix.

**Cost.** None.
