# `aside export` said nothing of attributes, declarations or settings

**Found by** a model testing the operator's tools, and a model reviewing the design.

**How it showed.** The export of the last copy of the attributes had only a header, with exit 0, so the operator would discard it.

**Cause.** It skipped every space of keys but those of points and exchanges.

**Fix.** It lists declarations and settings, and names attributes. `--attributes` writes those as rows for `meters load`. Only what is made again from the rest is still skipped.

**Test.** `TestAllThatIsSetAsideCanBeGivenAgain`, `TestAMetersRowsGiveItsPeriodsAgain`.
