# A hand-over of the lead ended scattered corrections as unknown

**Found by** a model reviewing the simulator's new excuse for service. That excuse needs a failed carrier, but nothing required an outcome while no machine failed and leads were passed on.

**How it showed.** Four writers each sent new readings and one correction, while ranges split, moved and changed leaders. In one of 48 runs a write ended with "a node failed while it carried some of the points". The balancer and a SIGTERM pass leads on in the same way.

**Cause.** A leader that loses the lead answers Unknown for the pieces that it has proposed. The gatherer put the whole piece in doubt, with the series that the leader had left out of the entry. A correction is always left out, and in doubt it then differs.

**Fix.** That answer names the series that were left out, and the gatherer doubts only the rest. It needs no new field.

**New readings** in such an entry were still in doubt. If someone corrected or deleted one before the gatherer's next flight, its write would end as unknown, though no node had failed.
So a planned hand-over now first stops proposing, and waits up to 0.2 s for its gathered entries to commit. It costs writes one commit more, and only where such entries are on their way. An unfit leader does not wait.

**Not taken.** A deposed leader could hold its answers until it applies those entries as a follower. That has no bound either, and would keep the writes' memory beyond the lead.

**What remains.** The same, if a commit takes over 0.2 s.

**Tests.** `TestAHandOverLeavesNoCorrectionInDoubt` and `TestAHandOverWaitsForAddsThatAreAboutToCommit`, each with a planted bug, and `TestScatteredCorrectionsEndKnownWhileRangesSplitMoveAndChangeLeaders`, which found it.
