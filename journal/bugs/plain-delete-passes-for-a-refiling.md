# A plain delete failed long answers as a refiling

**Found by** a model's [recorded fault runs](../checks-of-version-5.md). It came with [an earlier fix](refiled-reading-in-neither-place.md).

**How it showed.** Long answers of several feeders failed, or were partial, beside a delete with no end whose meter reported on another feeder. So they did beside hundreds of deletes on one feeder.

**Cause.** The closing check went by what deletes selected. That takes in times to come and, once the record has blurred them, the whole feeder.

**Fix.** A store holds its view from before a delete until its next compaction step, which notes the times of the points that went. A reader who has a suspect asks that meter's keeper for those.
The question is an old one with another view, so an earlier program gives the coarse answer, and it needs no new version.

**That was not enough.** The same two fault runs still had such failures, for two more reasons. A keeper lumps the times of over 256 points, and late readings under the other feeder fell between them.
And a reading that had long been under both feeders passed for a new one, since a box of the record covered it. So a reader now also asks which points were really written, and then about each doubtful point alone.

A backlog in a gap of the deleted history then still had too many such points, so many are now asked about together. No fault run has been made since that last change.

| `promisecheck` | before | with the first fix | with the second |
|---|---|---|---|
| Seed 827101, calls owed service that failed | 7 | 25, and 14 | 37 |
| Its answers that ended as refiled, owed or not | not counted | 2, and 9 | 1 |
| Seed 827103, calls owed service that failed | not run | 6 | 1 |
| Its answers that ended as refiled | | 9 | 3 |

No run had a loss or a wrong answer. All but the first shared their four cores with other tests. Of seed 827101's other failures, those that it printed were writes that timed out.

Seed 827103's one call was for [a fresh copy](fresh-copy-passes-for-a-refiling.md).

**Rejected.** Logging the last time that a delete removed is too coarse for a delete of a feeder, whose other meters are live. A time for each meter would not fit the record, and would not help once that blurs.

**What it costs.** Each keeper reads up to a million points for each entry that deletes, and keeps 16 MiB in all. Past that it goes by its files' times.
One that has restarted since the delete cannot tell, and the answer can then still fail.

**Tests.** `TestAnOpenEndedDeleteOfAMovedMeterIsNoRefiling`, `TestManyDeletesOfOtherMetersAreNoRefiling`, `TestABacklogInAGapOfADeletedHistoryIsNoRefiling` and `TestADeleteIsNoRefilingUnlessItsVeryReadingsAreWrittenMeanwhile`, all seen to fail without it, and those of `store/takings_test.go`.
