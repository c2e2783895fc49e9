# The gaps of a list of meters took memory without bound

**Found by** a model reading the code.

**How it showed.** A partial list kept a gap for each meter that it could not read, and no budget counted them.

**Cause.** Only gaps that touch were joined, and those of meters seldom do.

**Fix.** After 1,000, each further gap widens one of its kind, whose reason says so. Every missing key is still inside a gap.

**Test.** `TestTheGapsOfALongListAreBoundedAndCoverEveryMeter`.
