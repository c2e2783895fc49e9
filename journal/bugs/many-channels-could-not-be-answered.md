# A query of 1,024 channels could not be answered

**Found by** a model testing crashes and hangs.

**How it showed.** Over 3 million series it got 503, and writes beside it waited for seconds.

**Cause.** The list was searched from its start for every series, and a piece ends only by the bytes that it holds.

**Fix.** A scan keeps a long list as a set. What it passes over [ends a piece too](scan-that-selects-nothing.md).

**Test.** `TestALongListOfChannelsCostsAScanNoMoreThanAShortOne`.
