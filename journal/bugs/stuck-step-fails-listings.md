# Listings failed while the empty feeder's range was down

**Found by** a model testing [an earlier fix](stuck-steps-serve-expired-points.md). Its request was not kept, so the cause was found by reading, and shown in the simulator.

**How it showed.** A sound feeder's listings got 503.

**Cause.** No range steps its retention without the empty feeder's. A scan that meets overdue points then fails, and a listing cannot ask for later times.

**Fix.** The keeper checks that each name also has a point that has not expired. The listing is then the same, whatever the setting is by now.

**What it costs.** A scan for each name, while the step is overdue. A listing with a name whose points have all expired still fails.

**Test.** `TestARangeThatCannotStepListsNamesWhileEachHasALaterPoint`, seen to fail without it.
