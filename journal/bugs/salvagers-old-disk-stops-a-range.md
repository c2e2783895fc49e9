# A range stays down if its salvager gets its old disk back at once

**Narrowed, and open.**

**Found by** a model checking the export of points that were set aside.

**How it showed.** Three keepers were emptied, `node forget --accept-loss` succeeded, and one of them was at once restarted on its old disk. All three then said `still copying that history` for 30 s or more, in 7 of 30 runs on busy cores. It did not show in 18 later ones, so the cause is not confirmed on processes.

**Cause,** as the simulator shows it. One keeper's store becomes the range's history, and the consent ends as soon as that one is whole. If its disk is changed before another has copied it, no keeper is whole, and a new salvage needs a new consent.
That is a second loss of the only copy, but the command's success does not warn of it.

**Fix, in part.** The command waits up to 10 s while a node of a marked range is copying. On four busy cores the script then passed 20 of 20 runs, against 18 of 20 without.
A large range takes longer, so the window remains for that. A longer consent was rejected: a disk that was mounted by mistake would then cost the salvaged history, unasked.

**Read again, and left.** The old disk lacks the salvager's offer, and so is rightly not taken for the history: `tookOffer` keeps out points that the range has gone on without.
The range then has no whole copy, and to go on means writing off whatever was saved since the first consent. Nobody has agreed to that. A longer wait in the command would not help an operator who changes the disk meanwhile.

**Tests.** `TestAcceptingALossWaitsForCopiesOfWhatIsSalvaged`, on a mock, failed without the wait. `TestKnownBugARangeStopsIfItsSalvagerGetsItsOldDiskBackAtOnce` holds the copies back, and so shows it every time. It also requires that accepting the loss again brings the range back.
