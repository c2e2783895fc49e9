# A hand-over of the lead ended scattered corrections as unknown

**Found by** a model reviewing the simulator's new excuse for service. That excuse needs a failed carrier, but nothing required an outcome while no machine failed and leads were passed on.

**How it showed.** Four writers each sent new readings and one correction, while ranges split, moved and changed leaders. In one of 48 runs a write ended with "a node failed while it carried some of the points". The balancer and a SIGTERM pass leads on in the same way.

**Cause.** A leader that loses the lead answers Unknown for the pieces that it has proposed. The gatherer put the whole piece in doubt, with the series that the leader had left out of the entry. A correction is always left out, and in doubt it then differs.

**Fix.** That answer names the series that were left out, and the gatherer doubts only the rest. It needs no new field.

**Not taken.** A hand-over that waits until its entries are committed. That would end the case below too, but lengthens every hand-over, and was not tried.

**What remains.** A new reading in such an entry is truly in doubt. If someone corrects or deletes it before the gatherer's next flight, its write ends as unknown, though no node failed. That was only inferred.

**Tests.** `TestAHandOverLeavesNoCorrectionInDoubt`, with a planted bug, and `TestScatteredCorrectionsEndKnownWhileRangesSplitMoveAndChangeLeaders`, which found it.
