# The scrub's test failed now and then

**Found by.** One run of CI in three.

**How it showed.** The damaged node copied nothing before the wait ran out, while the balancer was still moving keepers. It did not recur in 24 runs with the new scrub.

**Cause.** Inferred: the test damaged one file once, and a move or a merge could take that file out of use before it was read. The scrub also read only one file a second.

**Fix.** The scrub goes by work and not by files. The test damages another file if, and only if, its file has gone, and now also requires that the node names the damaged file.

**Test.** `TestScrubFindsACorruptBlockBeforeAQueryDoes`.
