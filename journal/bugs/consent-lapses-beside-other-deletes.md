# HTTP deletes failed beside other deletes, splits and hand-overs

**Found by** the independent history checker, as `no-service`.

**How it showed.** With at most two machines down, a delete of points that were being written got a 409 for each new `yes`, or a 503 half-way. No answer was wrong.
At 15 deletes a second, through rolling restarts and pauses, 101 of 54,451 owed calls failed at 488cc7c, all of them such deletes. With the fix, none of 51,376 did. Each was one run on a shared machine.

**Cause.** A gateway may renew no ticket, so those of all its ranges must stand from the question to the end. The leader's rules suited only the Go client, which renews them one by one.

- Once one ticket had come back, the leader answered no call for another until it had waited for the rest. But an answer must ask for its ticket again before it can bring it back. So each waited for the other until the hold ended, and writes voided the ticket.
- In the pause after a delete no ticket held writes, and none was given. The pause in one range was as long as the hold in the others.
- A delete's copies with no feeder waited for its own ticket, if that was for the empty feeder alone.
- The search for copies used up the hold, which was renewed only if it found some.
- A split or a planned hand-over voided tickets at any moment. One that was out of range after a split also voided those that shared its entry.

**Fix.** Tickets no longer depend on each other. Each holds its writes through other deletes, and is proposed as soon as the pause allows. The hold is half a second, and the gateway renews it just before it uses the tickets.
The pause no longer frees writes, so the leader remembers since when it has held each one, across its attempts. It also gives no new ticket in the pause for keys whose writes have just waited:
without that, three writes to contended keys failed at 15 deletes a second. Splits and hand-overs by a sound leader wait for deletes that are under way.
What voids a ticket is unchanged, so a late delete still takes no later write.

**Cost.** A write, a split or a hand-over waits up to 1.25 s. A leader that fails between two ranges' parts still leaves a delete unfinished.

**Still open.** At 20 deletes a second, through nine faults in five minutes, nine HTTP deletes and three writes failed that were owed service. Their causes were not traced one by one.
A new leader voids all tickets, and counts a write's second anew. `TestKnownBugAFailedLeaderEndsAConsent` shows the first.

**Read again, and not built.** A ticket is a random number in one leader's memory. To outlast that leader it would have to name a log index, and the next would have to show that no later entry wrote to its selection.
Its trail takes all earlier entries for written, so it would need a search of the log, and a new form of ticket. That is a new mechanism.
`TestKnownBugASlowConsentLapsesOnBusyKeys` has an answer that comes three times as late as a write may be held. Either those writes wait as long, or the delete takes points that came after the question.
A third way is a delete that spares them, which needs each point's index in the store.

**A repeated question** got the standing ticket, though a write that had waited its second was about to void that. The leader could not tell it from an answer, which needs that very ticket.
From version 5 a question says so, and waits for such a write. `TestAFreshConsentStandsAmongManyDeletesOfBusyKeys` was seen to fail without that. It used to ask that one ticket stand for 3 s, which two other tests forbid. The run above was not repeated.

**Rejected.** A 409 in place of the 503 for a delete that stops half-way would only rename the failure. A gateway that renewed a ticket could not know that its caller is still there.

**Test.** `TestAConsentOutlastsAnotherDeleteInItsRange`, `TestAConsentOutlastsTheDeleteOfItsCopiesInAnotherRange`, `TestASplitOrAHandOverWaitsForADeleteUnderWay`, `TestOverlappingDeletesHoldAWriteOnlyOnce`, `TestAWriteThatADeleteTurnsBackDoesNotWaitAnew`, `TestWritesThatWaitedForADeleteGoAheadOfTheNext`.
