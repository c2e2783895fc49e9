# A client that could not reach a leader could not delete

**Found by.** A model checking histories.

**How it showed.** With clients cut off from some nodes, deletes failed while writes went on.

**Cause.** Only writes were relayed by another seat.

**Fix.** A seat relays deletes, changes of retention and a restore's steps too. The leader's admin log then names that node, and the relaying node's names the token.

**Test.** `TestADeleteGoesByAnotherSeatWhileOnlyTheClientIsCutOffFromTheLeader`, `TestASeatRelaysADelete`.
