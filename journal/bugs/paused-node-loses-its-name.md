# A paused node whose name was taken stays shut out

**Found by** a model testing the operator's tools.

**How it showed.** An empty process was started under the name of a node that was paused for 6 s. Neither exited. With the second stopped, the first stayed out until it was restarted, while its `/ready` gave 200 and `status` through it called the others silent. Nothing was lost.

**Cause.** To its peers the second is a restart, so the first is a start that is over, whose envelopes they ignore.

**Not fixed.** To take it back would let seats vote that have not recovered from what the other did in their name. It should be told to exit, which was not built.

**Test.** `TestANodeWhoseNameWasTakenInAPauseRejoinsOrIsToldToStop` is expected to fail.
