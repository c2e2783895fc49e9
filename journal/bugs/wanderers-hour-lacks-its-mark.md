# A wandering meter's hour lacks its mark in one window

**Found by** a model testing [an earlier fix](turns-with-no-feeder-depend-on-the-window.md). a8378ce3 has it too.

**How it shows.** A meter has seven readings, on feeder 2, on none and on feeder 3. In a total, one hour has `estimated` 0 in a window of 6 hours, and 1 in windows of 1, 24 and 900 hours. The sums agree.
It needs no fault. The finder met it in one bucket of 369 random windows.

**Cause.** Not traced. It may be that of the meter that counts once or twice, in `internal/points/digest/sight.go`.

**Still open.** No fix was tried, for lack of time.

**Test.** `TestKnownBugAWanderersHourLacksItsMarkInOneWindow` is expected to fail. Its control gives every reading a feeder.

**Since then** [a total reads enough on each side](../figures-and-windows.md) that the window no longer decides this. The tests were renamed, and assert that.
