# A damaged disk passed for a copy

**Found by.** A model checking records of clients' requests.

**How it showed.** A keeper started with flipped bits, and `status --wait` returned after 12 s. Two more disks were lost, and the points with them.

**Cause.** A store counted as whole while it knew of no hole, and the scrub read one file a second.

**Fix.** A file found at the start is unverified until all of it that is in use has been read, at the repair rate. A range with such a keeper is under-replicated. It costs one reading of the disk at each start, and a longer `status --wait`. The floor and moves still count that keeper, or every reboot would stall them. Rot under a running node is still found only by the slow scrub.

**Test.** `TestADamagedStoreNeverPassesForVerified`, `TestARangeIsNotHealthyBeforeARestartedKeeperHasReadItsFiles`.
