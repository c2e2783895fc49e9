# Buckets that a node remembered were not brought back after a loss

**Found by** a test, in one run of the CI.

**How it showed.** The list came back empty, so HTTP writes got 503.

**Cause.** Inferred: the one node that knew the list had yet to hear of the new history, so the command would not speak to it.

**Fix.** The command also asks for the settings before it accepts the loss.

**Test.** `TestNodesBringBackTheBucketsThatALossTook`, which had passed 24 of 24 repeats without the fix.
