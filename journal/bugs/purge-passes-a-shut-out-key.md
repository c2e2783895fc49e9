# `purge` passed while logs named deleted readings that had no feeder

**Found by** a model testing the operator's tools.

**How it showed.** A meter on feeder 7 sent readings with no feeder, and `delete --feeder '""'` removed them. `purge` exited with 0, while five logs had their meter, channel and time.

**Cause.** [To shut out late writes](late-write-beats-a-feederless-correction.md), each such reading's key was logged in the ranges of the meter's named feeders. A delete by another feeder does not reach those, so nothing cleared their logs.

**Fix.** The keys stay in the leader's memory, and the entry is logged without them. A later leader never read them: it takes any entry for a write of every key.
The leader judges the piece when its entry is applied, since a split may have come first.

**Tests.** `TestNoLogHasTheKeysOfAWriteThatOnlyShutsOut`, and `TestAShutOutHoldsThoughNoLogHasItsKeys` for what must stay true.
