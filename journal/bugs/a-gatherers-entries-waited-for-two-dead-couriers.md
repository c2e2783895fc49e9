# A gatherer's entries waited for two dead couriers in turn

**Found by** `TestCourierSeeds`, seed 6442450949: no service three seconds after two machines were lost.

**Cause.** The write's own courier and gatherer were alive, but the gatherer had to list a meter. Its entries went by couriers too, and its first two were the lost machines. It had never called either, so each had a first call's 1.5 s. The entry was saved after 3 s, and the points that waited for it ran out of time. Such a wait usually ends after 2 s, and the points go back to their sender. This gatherer had just taken over its span, which lengthens the wait.

**Wrong guess.** The error named a dead gatherer and the write's courier, and the parcel's patience was suspected. The write had passed that gatherer over in 2 ms.

**Fix.** When a gatherer's courier fails, other than by saying that it is stopping, those entries go straight to the directory's gatherer. Gatherers are few, and their later entries leave out the failed courier. The extra calls were not measured in a large cluster. Clients' entries keep to couriers.

**Not taken.** Asking the other couriers for a Hello while the first is late. That would help clients too, but adds calls just when a courier is behind. It was not tried.

**What remains.** A silent courier and then a silent gatherer of the directory still cost a wait each, as in `TestKnownBugTwoSilentGatherersUseUpAWritesTime`.

**Test.** `TestAGatherersEntriesWaitForOneSilentCourierAtMost`. Its write took 2.4 s before, by way of the ranges, and takes 1.6 to 2.2 s now.
