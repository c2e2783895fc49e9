# A given-up write undid a correction, if its sender had learnt of a commit before the leader

**Found by** a model testing the core against every promise.

**How it showed.** A leader heard no peer for 0.7 s. Its followers committed an entry by census, and one told a client. That client's next write was held up and given up.
It then undid a correction that had been sent in a large batch meanwhile, in 5 of 12 tries.

**Cause.** The leader took its own commit index for the most that any sender could have seen. It marked the correction with the next index, which the late write had seen.
Shut-outs and a meter's first write were marked alike. So was the beginning of a write that was turned back, which could then take the value of one that had been given up before it began.

**Fix.** All four go by the leader's last entry, beyond which no seat can have committed. An `Overtaken` answer carries that in a new field.

**Tests.** `TestAnAbandonedWriteThatSawAFollowersCommitUndoesNoCorrection` and `TestACorrectionTakesNoValueFromAnAbandonedWriteThatSawAFollowersCommit`, each of which failed under all eight seeds.
So do `TestAnAbandonedWriteThatSawAFollowersCommitIsShutOutForADelete` and `TestAnAbandonedFirstWriteThatSawAFollowersCommitCrossesNoDeleteByMeter`,
if only the marks of shut-outs and first writes go by the commit index.
