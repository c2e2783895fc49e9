# A far deadline failed a call at once

**Found by.** A model testing clients.

**How it showed.** A deadline in the year 9999, or a `Timeout` or `Patience` of `math.MaxInt64`, gave "context deadline exceeded".

**Cause.** Sums of durations overflowed.

**Fix.** Waits are cut to 50 years where they enter the router.

**Test.** `TestAFarDeadlineIsNoLimit`.
