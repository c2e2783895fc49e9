# Late news cost a leader

**Found by** `meterlab overload hot-range --via http --nodes 8`, in three runs of 14.

**How it showed.** A follower had word that its leader of 0.14 s did not lead, and was elected in its place.

**Cause.** A seat's news says who leads, but not as of when. News that the heir had sent before a hand-over passed for its resignation. That fits the one trace, and we did not trace the others.

**Fix.** From version 5 it has the sender's term, and a follower in a later term keeps its leader.

**Test.** `TestLateNewsFromBeforeAHandOverCostsNoLeader`, which was seen to fail without the fix.
