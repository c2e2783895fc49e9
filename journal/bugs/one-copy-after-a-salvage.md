# One disk fault just after a salvage loses history that was never at risk

**Found by** a model testing accepted losses on real processes, and shown again in the simulator.

**How it showed.** Three keepers had 400,000 points, and each lost a file of ten more. That loss was accepted. While the other two copied, the keeper that was salvaged from
started on an empty disk, with no log, or on a copy of its folder from just before the command. 296,720 points were left, or none. The new loss was marked, so no answer was wrong.

**Cause.** The other keepers drop their stores as soon as they apply the salvage, which takes sound history from three copies to one.
Since [a salvage is tied to one disk](old-disk-in-a-salvage.md), the salvager's earlier folder was dropped too, though it may have the very files. That case lost nothing before.

**Fix,** for the earlier folder only. Its store is held in reserve: it is not fed past the salvage, so it serves no read and no copy, and it never counts as whole.
A second salvage can take it, and all others then drop what they have copied. It is dropped as before once the leader knows of a whole keeper, or the mark is lifted.

**What failed.** At first a store in reserve was skipped forward to a snapshot from the salvage, and so passed for a later one. The log must now begin before the salvage.

**Left open at first:** a lost disk or log. Having the third keeper hold its store in reserve until two are whole saved the points in the story.
But a keeper in reserve cannot copy, so the range stayed at one whole keeper for as long as the second could not: 3 of 8 seeds of `TestTheSalvagersOldDiskBringsBackNothing` were stuck.
A sound fix needs two stores of one range on a node, which the manifest cannot hold. Why a node with no log gives up its points was not traced.

**Test.** `TestASalvageOutlivesItsKeepersDiskFromJustBefore`. `TestASalvageOutlivesTheLossOfItsKeepersDisk` passes since [the rule of three copies](../three-copies.md) replaced the reserve, and `TestASalvageOutlivesARestartOfItsKeeper` is the control.
