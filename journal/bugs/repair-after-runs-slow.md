# `--repair-after` ran slow

**Found by.** A model testing a quiet cluster.

**How it showed.** With `--heartbeat 20ms`, a wait of 30 s took 142 s.

**Cause.** A tick added at most one heartbeat of silence, and ticks can be further apart.

**Fix.** For a node that is already silent, a tick counts in full, up to two resting ticks. Finding a death is as it was.

**Test.** `TestSilenceKeepsTimeWhateverTheHeartbeat`.
