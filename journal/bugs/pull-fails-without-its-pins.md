# A long pull failed in a rolling restart, and while ranges moved

**Found by** models checking the promises, and following earlier leads.

**How it showed.** A pull of several feeders broke off once the keepers of a range had all restarted, or nine minutes after they had handed it on. Nothing had been written or deleted. 0.5.0 gave every point.

**Cause.** Such a pull reads pins, and had no way to go on without them, as a query has.

**Fix.** It reads on as a pull of one feeder does, and asks each later range a second time for the deletes that its scans may have seen. Its cursor still goes only as far as the pins.
At its end it makes a query's check for refiled readings, from the pins' indexes. Deletes of single meters with one feeder pass that check, which they do not for a query, since the second answers have given them.

Pinning the rest again [is unsafe](../pinned-reads.md#the-design). Nor can a pull mend a move that it has seen half of: its deletions are applied before its points, so it cannot take a point back.

**What is left.** A pull that has lost its pins still fails, at its end, if a meter with several feeders or a whole feeder had a delete in its keys and times meanwhile.

The first story of moves passed without the fix, which only its planted bug showed. Its keepers took turns among five machines, so one always had the range again, and kept its pin.

**Tests.** `TestAPullOutlastsARollingRestart`, `TestASlowPullOutlastsTheMovesOfAllItsKeepers`, `TestAPullThatHasLostItsPinsGivesTheDeleteOfACorrectedPoint`, `TestAPullThatHasLostItsPinsFailsIfAReadingHasMoved`.
