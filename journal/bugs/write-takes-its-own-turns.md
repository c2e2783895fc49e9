# A write took a meter's turn from itself for ever

**Found by** the simulator, in one of 250 seeds with `--gather --join`. No gatherer had the write by then.

**How it showed.** With unique ids, a batch that had one meter under two feeders in two ranges ran out of time on a sound cluster.

**Cause.** A registration vouches for the entry at which the leader asked for it. One piece was asked while the other's registration was under way, whose yield then came after that entry.
So its own registration was in vain, and its yield made the other's next one vain too.

**Fix.** After a registration that took turns, the pieces that wait for one ask again.

**Test.** `TestAWriteOfOneMeterUnderTwoFeedersTakesNoTurnFromItself`.
