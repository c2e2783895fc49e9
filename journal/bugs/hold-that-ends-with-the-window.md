# A hold that ended with the window could lack its mark

**Found by** our test of random [wandering meters](wandering-meter-depends-on-the-window.md), in 3 of 45,000 windows.

**How it showed.** An uneven hourly meter's hold ran out at the very end of a window. The last bucket was measured there, and estimated in a longer window, or the other way round. The figures were the same.

**Cause.** A hold that lasts through the window was taken to need no gaps beyond the margins. But its last moment is marked by all of its near gaps.

**Fix.** Such a series is read to the horizon (`fitsAt` in `internal/points/digest/edges.go`).

**Test.** `TestAHoldThatRunsOutAtTheWindowsEndIsMarkedAsInAnyOther`, which failed before.
