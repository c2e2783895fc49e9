# A client read a restored cluster before it refused it

**Found by** a model testing the clients.

**How it showed.** After reading a correction, it was given the old value for half a second.

**Cause.** Until the root range branches, restored nodes are only behind the client, which passed.

**Fix.** A client opens no session to a node whose branch it knows to have ended. A sound node catches up with its next envelope. Serving only once the root range runs was not taken, since one dead range would then stop all.

**Test.** `TestAClientWaitsForANodeThatIsOnABranchWhichHasEnded`.
