# An emptied node with dead seeds never rejoined

**Found by** the simulator.

**How it showed.** Its cluster called it, and it ignored the calls.

**Cause.** A blank node cannot tell its own cluster's call from a stranger's.

**Fix.** With `--cluster`, it follows a caller of that id, once its seeds have had 2 s to answer. Without an id it still waits, and says what to do.

**Test.** `TestEmptiedNodeThatNamesItsClusterRejoinsWithNoSeed`. `TestAnEmptiedNodeRejoinsThoughItsSeedsAreDown` is expected to fail.
