# A whole move never ended if `--join` led through two spares

**Found by** a model testing the fixes for copies. The release served again at once.

**How it showed.** All nodes moved. Some named one spare and some another, and those two named each other. No range recovered.

**Cause.** A spare that has moved has no partners, so it sought nobody, and it told callers only of nodes that it had heard itself.

**Fix.** Until it is linked, it passes on the names that callers seek, and the answers.

**Test.** `TestAWholeClusterMovesThoughJoinLeadsThroughTwoSpares`.
