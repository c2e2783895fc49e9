# A writer told the ranges of only one of the losses in a lump of gaps

**Found by** a model reading the code.

**How it showed.** Only in a test. It takes `--skip-directory`, and one write whose new meters lie in over 1,000 marked stretches of the directory.

**Cause.** A writer that meets a loss in the directory has every range take back its proofs, once for each loss. It read the losses from its look-up's gaps, and [a lump](gaps-without-bound.md) names only its first.
If the client had already told the ranges of the named ones, they would go on vouching for a meter whose entry was lost.
`loss resent` is not touched: it goes by the ranges' own marks, and never by a query's gaps.

**Fix.** A look-up collects the losses apart from the gaps.

**Test.** `TestAWriterRaisesTheAlarmForEveryLossThoughTheirGapsAreLumped`.
