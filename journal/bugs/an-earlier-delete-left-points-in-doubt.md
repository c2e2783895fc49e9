# An earlier delete left a write's points in doubt

**Found by** reading the relay's rules, and then by a fault run through a gateway, whose deletes have no end time.

**How it showed.** A node failed while it carried a scattered write. The write ended as unknown, since "a point that may have been saved may also have been deleted since". But the delete had ended before the write began, or was of another meter and had been blurred by a purge.

**Cause.** A sender's era is as old as its last answer, so its range cannot tell which came first. It held every absent point to all removals since that era began.

**Fix.** The harm needs an add that was saved between the era's start and the removal. So the leader asks its trail whether anything wrote the key between those two entries. If nothing did, the point has never been saved, and the fence keeps a late add out.

- Every opening now leaves its entry in the state, and not only one that follows a delete. Without that the first stories still failed: the era seemed as old as the range.
- A new leader's trail takes all keys for written. It now bounds their times by the record of changes, so a reading that is later than all before the term passes.

| option | why not |
|---|---|
| Compare the write's age with the delete's | Safety would depend on clocks. |
| Ask the first range for the era before each write | Every scattered write would need it, and every delete would have to wait for a raise. |
| Go by the record of changes alone | A minute of live readings shares one box, so any neighbour's write covers the key. |
| Note in the state what each delete removed | Witnesses have no store, and a purge must take the names out. |

**A slip.** The first draft compared only each series' first and last point. A footprint lists the last apart from the rest, so it would have missed those between.

**Checked** in Spin with feeders that are not joined: 41 million states, and no error. The runs for unique ids and for `emptyA` were stopped unfinished, with no error so far, and `emptyB` was not run. `NEW_LEADER_TRACES`, in which a new leader takes keys for unwritten, breaks an assertion, and is planted in the simulator too.

**What remains.** The key, or one that the trail has blurred with it, was written since the era began: as when readings are deleted and at once sent again. The range then has the same entries as if the write's own add had been deleted.
Only a receipt for each offer could tell. `TestKnownBugADeleteBeforeAWriteCanLeaveItsPointsInDoubt` now has that case.

## A correction beside a point in doubt

Points with no feeder that are withdrawn and placed again all went in one write, with the least era of any. So a correction whose own offer had been answered became an add, and differed.
They now go in one write for each era, and one for those that were never in doubt.

**Tests.** `TestADeleteBeforeAWriteLeavesNoPointInDoubt`, `TestAPurgeOfAnotherMeterLeavesNoPointInDoubt`, `TestACorrectionThatIsRefiledBesideAPointInDoubtIsSaved` and `TestATrailSaysOfNoWrittenKeyThatItWasNot`.
