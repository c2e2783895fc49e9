# A partial increase waited for ever

**Found by** a model testing answers, which paused one feeder's range on real processes.

**How it showed.** An increase of several feeders with `partial=true` never ended, even once the range was back. It kept its memory and its place at the door.

**Cause.** A switched meter's read on its new feeder waits until the read on its old one has seen the new feeder. If the search had made the old keys a gap, that read had nothing to fetch and saw no feeder.
Nothing then had a call open or a timer.

**Fix.** A read is also due once all earlier reads of its meter have ended, whatever they saw.
Every wait for a call has a timer, so a query that has had none for 5 s of waiting now fails, and says that this is a bug. The simulator fails a run for any query or write in that state.

**Test.** `TestAPartialIncreaseEndsWheneverItsMetersOldFeederStops` stops the old feeder at each of its scans in turn. With only the second change it failed at the fourth, with that error.

**Cost.** None.
