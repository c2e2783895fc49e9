# After a loss, part of a write was acknowledged and not saved

**Found by** a model testing the core, from reading.

**How it showed.** In the simulator, in 8 of 8 seeds. A write was cut at a split, and an accepted loss took the split back. The left piece was saved, the range split again, and the right piece was answered as a repeat.

**Cause.** The pieces of a round share a sequence number, and a right half inherits the retry table. The client kept a piece from a range that began too far left, but not from one that reached too far right.

**Fix.** A piece tells the range to refuse it if the range holds the first key of another piece that is yet to be saved. If that other is in doubt, the write waits for a new split or ends as unknown.
Pieces that a loss has put off now take a round each. From reading, two of them could otherwise share a range.

**Test.** `TestASplitMadeAgainAfterALossTakesNoPieceForARepeat`.
