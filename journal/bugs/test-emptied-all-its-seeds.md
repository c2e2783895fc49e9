# A test emptied every node in its `--join`

**Found by** a model running the tests of accepted losses.

**How it showed.** `TestLossOfAllFiveSeatsCanBeAccepted` failed once. The five emptied nodes logged that `--join` led to no cluster.

**Cause.** Balancing had left the first range on the first five nodes, which are the ones that every node names. The manual requires a node that is left.

**Fix.** The emptied nodes name all nine.

**Test.** The same, with its assertions unchanged.
