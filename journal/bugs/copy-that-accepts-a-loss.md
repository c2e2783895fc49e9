# A copy that accepted a loss wrote off its running original

**Found by** a model reviewing the design.

**How it showed.** It was argued, and then shown in the simulator: the originals took the copy's lineage.

**Cause.** An accepted loss writes off every line that left it earlier, however far that went.

**Fix.** The same rule of [known addresses](original-takes-its-copys-history.md), which is applied to the envelope before any seat sees it.
Bounding the write-off by the highest index heard was not taken: a machine that returns after a real loss may have gone further than any survivor knows.
For the same reason a client must follow such a branch, so one that is given a copy's address still takes it.

**Test.** `TestACopyThatAcceptsALossDoesNotWriteOffItsOriginal`.
