# `node forget` said that a node which had just died still ran

**Found by** the project's tests: `TestOldHistoryMovesToThreeOrdersAndOutlivesEachKeeper` failed once.

**How it showed.** A node was restarted and then destroyed within a second. The command refused, as it "runs at a new address, and is kept out".

**Cause.** A node reports a caller that it doubts for four seconds after its last call, and the command took that for the present.

**Fix.** The command asks again for that long before it refuses.

**Test.** `TestForgettingWaitsOutWordOfANodeThatHasSinceStopped`.
