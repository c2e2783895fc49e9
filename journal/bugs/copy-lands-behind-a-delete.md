# A copy that landed after a delete's search was hidden, and then back

**Found by** the independent history checker, once in a run with 12,000 deletes, after [the fix](delete-uncovers-replaced-copy.md) for queries that overlap one.

**How it showed.** A write with no feeder overlapped a write of the same reading with one. Both were acknowledged, and queries gave the second value. A delete then ended, and they gave the first.

**Cause.** The look-up found no feeder, and the named write landed. The delete got its ticket and found no copy. Then the copy landed, in another range, which voids no ticket.

**Fix.** A writer looks its new readings up again before it acknowledges them. If a feeder now holds one, it sends that key an entry which stores nothing, and which now voids tickets.
So either the delete searches again, or it came before the write's end, and the write counts as the later. Correcting the named reading instead would be wrong, since a query may have seen the copy before it.

**Cost.** A second look-up for each write of new readings with no feeder. If that fails, the outcome is unknown.

**Test.** `TestACopyThatLandsBehindItsReplacementVoidsThatOnesDelete`, `TestAWriteThatOnlyShutsOutVoidsATicket`.
