# An increase left out a long-silent meter, unmarked

**Found by** a model testing readers.

**How it showed.** One of two meters was silent for two weeks. A day in that time was 72 and estimated in the whole month, and 24 with `estimated` 0 when asked for alone.
A meter that is read in the middle of each month was missing from its feeder's month.

**Cause.** Keepers read four days around the window. Of a step that reaches further, only the bucket of its nearer reading was marked, and only if the meter had a share there.

**Fix.** The caller finds such steps, and counts their meters as estimated in every bucket that they cross (`internal/caller/query/unseen.go`). One more scan finds the series whose first reading lies after the margins.
A step needs a reading at each end, so a retired meter marks nothing. Nor does one that spent the time on another feeder. No sum changes, and neither does the protocol, so keepers of version 4 serve it.

**A wrong turn.** In the bucket of the nearer reading a keeper may have counted the meter already, so the caller's number is only a least one there.
Applied to one of a fleet's two reads, that made `estimated` depend on how the meters were found. It is now applied to the finished row.

**Cost.** For a window that ended over four days ago, a scan of the series' first blocks from its margin to the present. Keepers of version 4 walk all the blocks.
Each meter that is silent, or came to its feeder later, takes a look in the directory and some scans, 8,192 at a time, so the query needs those ranges too.
A small plan's steps are taken by the caller if there is a mark. Past 250,000 steps every figure is estimated, as it is if later times or those meters' directory entries are marked as lost.

**Tests.** `TestADayThatLacksALongStepIsEstimatedInEveryWindow`, `TestOnlyAMeterThatIsLeftOutMarksItsFeeder`, `TestAPlansStepsHaveTheMetersThatAreLeftOut`.

**Since then** [a total reads enough on each side](../figures-and-windows.md) that the window no longer decides this. The tests were renamed, and assert that.
