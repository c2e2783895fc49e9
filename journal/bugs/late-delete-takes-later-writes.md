# A delete that had failed took later writes

**Found by.** The project, as a stated limit. A model testing clients showed it on real nodes.

**How it showed.** A proxy held the call back. The command failed, a reading was acknowledged 3 s later, and the call then removed it.

**Cause.** Only another delete shut a late one out. That rule also made concurrent deletes turn each other back, without end at ten a second.

**Fix.** A delete first gets a ticket for its selection, which lives in the leader's memory until a write meets the selection (`replica/deletes`). Such writes wait up to a second, or a live meter could never be deleted.
Deletes that hold tickets share an entry. No ticket is given in the pause after it, so that they cannot starve writes. It costs a round trip.
A repeat that finds no feeder in the directory needs no care: entries are never removed, and the late copy is shut out by the write itself.

**Test.** `TestAnAbandonedDeleteSparesLaterWrites`, with a planted bug, and `TestDeletesStarveNeitherEachOtherNorWrites`. The simulator's ledger now owes every write that began after a delete was given up.
