# A refiled reading was in neither place, or in both

**Found by** a model reading the project's own records. The promises had been weakened to allow it.

**How it showed.** A slow reader exported all feeders. A reading was sent under feeder 1, and then deleted under feeder 99. The answer lacked it, with no mark. In the other order it could come twice. Among over a million meters, an increase counted a refiled day twice, with only a mark.

**Cause.** Nothing looked for deletes on named feeders. A read by meter could also miss a feeder that came after its look-up.

**Fix.** A read of several feeders notes each range's index first, and asks at its end what was deleted and written since. If a deleted meter was written on another selected feeder, and has points there in the deleted times, the answer is read again while it is held, and else fails.
An increase that has forgotten meters heeds mere copies of a unique id too. A read by meter asks only when a frame names a deletion that the client had not heard of, and goes on from where it has got to.

**Rejected.** Going by frames alone cannot see a delete behind the reader, and a new client cannot tell an old one from a fresh one. The keeper's age of a delete would rest on clocks.
The first version read a fleet's whole total again for meters that it was about to read again anyway, and was limited to 73 ranges at a time. It also failed increases at the marks of a restore of other times.
A model testing the fix found that SQL listed some meters' keys before their ranges were noted. They are now listed again after that. It also found that a range which was down at first failed the read even once it was back. The simulator found that a fleet's total must not excuse a refiling to the empty feeder.

It also [took plain deletes for refilings](plain-delete-passes-for-a-refiling.md), and [missed a second refiling](second-refiling-passes-the-check.md).

**What it costs.** Two more calls for each range, in every query or pull of several feeders. In the model of 3,000 ranges, a pass of percentiles went from 14 round trips to 40. Such an answer's first MiB is held back, and it waits twice for a range that is down before it fails.

**Tests.** `TestEveryPlanHasItsReadingsOnceWithAMoveBeforeAnyScan`, `TestALongAnswerEndsWellOnlyIfNothingWasRefiled` and `TestARefiledDayCountsOnceAmongMoreMetersThanAreRemembered`. `TestAQueryOfTheWholeFleetKeepsEveryMachineAtWork` now allows for the two calls.
