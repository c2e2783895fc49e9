# A short window took the mark off a slow meter's last hold

**Found by.** A model testing clients.

**How it showed.** A meter reported every second day. The day of its last reading had `estimated` 0 when asked for alone, and 1 in a longer window.

**Cause.** The shortcut for a live meter's last reading makes a hold that is never estimated. It allowed gaps of two days, though a hold is only assumed where they are over one.

**Fix.** The shortcut serves only where all the near gaps lie within a day.

**Test.** `TestASlowMetersLastHoldIsEstimatedInEveryWindow`.

**Another of its kind** showed once `TestABucketsLoadIsTheSameInEveryWindow` compared marks too. A hold that lasted through the window was taken to fit the margins, though gaps beyond them made it only assumed.
Such a series is now read to the horizon. `TestAHoldThatIsOnlyAssumedIsEstimatedInEveryWindow`.

**Not traced.** With `-total-seeds 80`, seeds 19, 20 and 76 still have a bucket with the same figure in two windows, and a mark in only one. Each has a daily meter that changes feeder. They failed so before these fixes too.
