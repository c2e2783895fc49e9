# `/ready` came before the seats that were split off during an absence

**Found by** a model testing reboots of zones.

**How it showed.** A zone returned after ranges had split, and gave 200. The next zone was switched off, and 39 of 42 ranges stopped until it was back.

**Cause.** `/ready` looked only at the seats that the node knew. It could lack a right half in three ways: its seat had caught up by a snapshot, had been replaced in the left half,
or had resumed from a clean stop and was yet to apply the split.

**Fix.** A seat that resumes counts only once it has applied what its range had committed by then. After a snapshot or a replacement that skips a split, the node notes the keys that its range has lost, and searches the tree for each range in them.
A route that lists the node makes its seat. It is not cleared until the routes cover those keys. An answer counts if its range begins at the key sought, or is newer than the split, since a seat that lags may still claim the whole.

**Tried first.** Waiting 3 s for news of other seats was no proof: a right half that could not reach the node for that long was still missed.

**Cost.** One search for each such range. If no seat of one answers, `/ready` waits for it.

**Tests.** `TestANodeIsNotClearedBeforeTheSeatsThatWereSplitOffWhileItWasAway`, all of whose 32 runs failed at first, `TestANodeIsNotClearedWhileNewsOfARightHalfIsHeldUp` and `TestANodeIsNotClearedWhileItsSearchForARightHalfIsHeldUp`.
