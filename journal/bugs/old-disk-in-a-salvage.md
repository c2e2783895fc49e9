# An old disk brought back history that a salvage had written off

**Found by** a model testing accepted losses, and shown again in the simulator.

**How it showed.** All three keepers had lost history, and the loss was accepted. The one that was salvaged from then started on an earlier disk.
It had 278 points for good where another had 6, and the range counted as healthy. After `loss resent`, a whole answer depended on the keeper that gave it.

**Cause.** A salvage named a seat, whatever disk that had. So the seat kept an old store, or gave up new holes, after others had copied the first.
An old store was also kept if the log had been trimmed past the loss, since it was skipped forward before it was judged.

**Fix.** A keeper notes an offer on its disk before it can be salvaged from, and the entry names that offer. It gives up its holes once. A store is judged before it is opened,
and one from before the salvage fills no hole. The cost: if the salvager changes disks before any copy is made, the loss must be accepted again.

**What failed.** Judging stores sooner, by itself, let a returning keeper's old files fill the first of two holes, in 10 of 600 random stories.

**Test.** `TestTheSalvagersOldDiskBringsBackNothing`, `TestAnOldDiskBringsBackNothingOnceASalvageHasLeftTheLog`, `TestASalvagerGivesUpNoLaterHole`, `TestFilesFromBeforeASalvageFillNoHole`.
