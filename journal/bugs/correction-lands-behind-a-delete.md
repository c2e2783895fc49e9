# A correction with no feeder that met a delete made a second copy

**Found by** a model testing the clients and connectors.

**How it showed.** A reading was deleted from feeder 14 while a correction with no feeder was on its way, and was then sent with feeder 15. The meter had both for good, in 18 tries of 18.

**Cause.** The point was placed once. The range turned it back for the delete, and the client sent it to the same feeder again.

**Fix.** A range already refuses a piece that names no entry from its last delete on. A piece with corrections now names only an entry that was known before a read showed its readings to be there.
If the range turns it back, it is checked again. If a reading has gone, the piece is withdrawn, which is safe since the range has said that it saved no attempt, and its points are placed anew.
Retention needs nothing more: an expired point is refused, and a longer period counts as a delete.

**What failed.** At first pieces kept their size, and a batch of 100,000 corrections starved while other keys of its range were deleted three times a second. They now have at most 8,192 points, but [only once deletes keep turning them back](small-checks-timed-out-large-writes.md).

**Cost.** One more read for each piece, and another after each delete in its range.
A writer that cannot read and send a piece between two deletes times out. The outcome is unknown if a piece has an unanswered attempt, meets a split, and has a reading deleted.

**Test.** `TestACorrectionThatADeleteOvertakesIsPlacedAgain`, `TestACorrectionIsPlacedAgainIfADeleteFollowsItsLookUp`, `TestAWriteThatIsSavedInPartIsNotRefusedWhenPlacedAgain`, `TestFrequentDeletesStarveNoLargeBatchOfCorrections`.
