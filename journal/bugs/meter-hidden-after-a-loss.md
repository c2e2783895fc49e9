# A write that outlasted an accepted loss hid its meter

**Found by** the developers, by argument; shown by a model following up a review.

**How it showed.** `meterline write` was paused between a new meter's directory entry and its point. After the loss, a query by meter had none of 101 acknowledged points.

**Cause.** The writer's registration still counted, though its entry was lost and the rebuild had passed. The stored point then vouched for all later ones.

**Fix.** Before the rebuild lists the meters, every range commits an entry after which earlier registrations are turned back. It costs one entry a range, and with `--skip-directory` a new proof.

**Test.** `TestARegistrationFromBeforeALossDoesNotCount`.
