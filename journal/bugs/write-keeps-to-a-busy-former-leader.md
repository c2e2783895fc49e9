# A write kept to a busy node that no longer led

**Found by** a sweep of simulator seeds: 9629 at abec3b0, one of 3,000.

**How it showed.** After healing, a write failed at its deadline though its range had a sound leader. It had asked only the former one, which was still working off a flood. No answer was wrong.

**Cause.** A busy node refuses a call without reading it, so it cannot say that the lead has moved. The client took each refusal for a sign that its leader was alive, and asked no other seat.

**Fix.** Once a piece has been refused or kept in line for a second, the client searches for its range, at most once a second for each range. Any seat names the new leader. Deletes do the same.
Sending the piece to another seat would have it relayed past a true leader's door.

**Test.** `TestAWriteLeavesABusyNodeThatNoLongerLeads`. Seed 9629 fails at abec3b0, and passes there with this change alone. At 488cc7c it no longer met the bug.
