# A delete that had failed undid a later restore

**Found by** a model testing the operator's tools.

**How it showed.** A mistaken delete was held up in the network, and failed. `restore --overwrite` then confirmed 1,000 points. The call arrived, and removed them all, in 3 of 3 runs.

**Cause.** Only a write voids a delete's ticket, or overtakes an abandoned write. A restore passes over the bands that the cluster already has, so it wrote nothing. An HTTP `yes` for a delete or a retention rests on the same tickets.

**Fix.** A restore's steps do that. Each voids the tickets for what it holds, and a write whose sender has not seen the last step is turned back, which costs a live one a round trip.
To write every band again was not taken: a long restore that is interrupted would start afresh each time, and a repeat that finds all written would still write nothing.

**Test.** `TestARestoreThatWritesNothingVoidsTheTicketsForItsPoints`, `TestAnAbandonedWriteUndoesNoRestoreThatWritesNothing`.
