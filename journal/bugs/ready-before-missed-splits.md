# `/ready` came before the seats that were split off during an absence

**Found by** a model testing reboots of zones.

**How it showed.** A zone returned after ranges had split, and gave 200. The next zone was switched off, and 39 of 42 ranges stopped until it was back.

**Cause.** `/ready` looked only at the seats that the node knew. It could lack a right half in three ways: its seat had caught up by a snapshot, had been replaced in the left half,
or had resumed from a clean stop and was yet to apply the split.

**Fix.** A seat that resumes counts only once it has applied what its range had committed by then. After a snapshot or a replacement that skips a split, the node waits 3 s for news of other seats, as an empty one does.

**What is left.** The 3 s are no proof. A right half that cannot reach the node for that long is still missed. `TestANodeIsNotClearedWhileNewsOfARightHalfIsHeldUp` is expected to fail.

**Cost.** `/ready` comes up to 3 s later after such an absence.

**Test.** `TestANodeIsNotClearedBeforeTheSeatsThatWereSplitOffWhileItWasAway`. All its 32 runs fail without the fix.
