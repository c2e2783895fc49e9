# `import` read one file's numbers in two ways

**Found by.** A model testing clients.

**How it showed.** With commas between the cells, `"1.250"` and then `"2,750"` were saved as 1.25 and 2750. In the other order it asked for `--decimal`.

**Cause.** The point was only assumed to be the mark, and was then trusted as if a number had shown it.

**Fix.** While it is only assumed, a comma that could be either gets the question.

A second model found that this failed in long files: a block that was read on another core handed back the mark, but not that it was assumed. It now hands back the whole parser.

**Tests.** `TestAnAssumedDecimalPointMakesNoCommaThousands` and `TestAMarkThatADraftAssumedStaysAssumed`.