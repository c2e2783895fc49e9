# A write keeps to a busy node that no longer leads

**Found by** a sweep of simulator seeds: 9629 at abec3b0, one of 3,000.

**How it showed.** After healing, a write failed at its deadline though its range had a sound leader. It had asked only the former one, which was still working off a flood. No answer was wrong.

**Cause.** A busy node refuses a call without reading it, so it cannot say that the lead has moved. The client takes each refusal for a sign that its leader is alive, and asks no other seat.

**Still open.** No fix was tried. Sending the piece to another seat would have it relayed past a true leader's door. A search for the route after a second of refusals would not, but adds calls to every flood, and needs measuring.

**Test.** `TestAWriteLeavesABusyNodeThatNoLongerLeads`, which is expected to fail.
