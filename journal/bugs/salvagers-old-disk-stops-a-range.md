# A range stays down if its salvager gets its old disk back at once

**Open.**

**Found by** a model checking the export of points that were set aside.

**How it showed.** Three keepers were emptied, `node forget --accept-loss` succeeded, and one of them was at once restarted on its old disk. All three then said `still copying that history` for 30 s or more, in 7 of 30 runs on busy cores. It did not show in 18 later ones, so the cause is not confirmed on processes.

**Cause,** as the simulator shows it. One keeper's store becomes the range's history, and the consent ends as soon as that one is whole. If its disk is changed before another has copied it, no keeper is whole, and a new salvage needs a new consent.
That is a second loss of the only copy, but the command's success does not warn of it.

**No fix was tried.** The command could wait for three whole copies. A longer consent could cover a later loss unasked.

**Test.** `TestKnownBugARangeStopsIfItsSalvagerGetsItsOldDiskBackAtOnce` holds the copies back, and so shows it every time. It also requires that accepting the loss again brings the range back.
