# One disk fault just after a salvage loses history that was never at risk

**Found by** a model testing accepted losses on real processes, and shown again in the simulator.

**How it showed.** Three keepers had 400,000 points, and each lost a file of ten more. That loss was accepted. While the other two copied, the keeper that was salvaged from
started on an empty disk, with no log, or on a copy of its folder from just before the command. 296,720 points were left, or none. The new loss was marked, so no answer was wrong.

**Cause.** The other keepers drop their stores as soon as they apply the salvage, which takes sound history from three copies to one.
Since [a salvage is tied to one disk](old-disk-in-a-salvage.md), the salvager's earlier folder is dropped too, though it may have the very files. That case lost nothing before.

**Fix.** None. It is open.

**Test.** `TestASalvageOutlivesTheLossOfItsKeepersDisk` and `TestASalvageOutlivesItsKeepersDiskFromJustBefore` are expected to fail. `TestASalvageOutlivesARestartOfItsKeeper` is their control.
