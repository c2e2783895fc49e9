# A query by feeder that overlaps a replacement has the reading twice

**Found by** a model testing queries, 98 times in 38,705 reads.

**How it shows.** An export of all feeders has a reading with no feeder. That is sent again with one before the export gets there, and the export has it too.

**Cause.** The answer is in key order, so the empty feeder is given out first, when its reading is still current. Stored points have no versions, so the later range cannot leave out what was written since.

**Not fixed.** These were weighed, and none was built:

| way | why not |
|---|---|
| Remember the readings that were given, and drop their replacements | The memory has no bound, and keepers' summaries do not name their points. |
| Look each later point up on the empty feeder | The same for summaries, and a look-up for every point of such meters. |
| Search again at the end, and fail if more is replaced | It cannot tell whether the answer had the replacement. Where readings get their feeder as a matter of course, no long export would ever finish. |

`import` makes one reading of the two rows. A query by meter, and a total of all feeders, merge a meter's feeders and have it once.

**Test.** `TestAQueryThatOverlapsAReplacementHasTheReadingOnce`, which is expected to fail.
