# Turns with no feeder depend on the window

**Found by** a model testing [an earlier fix](wandering-meter-depends-on-the-window.md). a8378ce3 does the same.

**How it shows.** A meter's readings come with and without a feeder, unevenly. One hour's total is an estimated 3.3 in a window of 2 to 6 hours, and a measured 5 in a long one. In the test, a short window lacks two hours altogether.

**Cause,** from reading the code. `sharedHold` does not ask for the second read that the earlier fix added. And `AreFew` has the feeders judged together only if the readings with none are few.

**Open.** It was found too late for a fix to be tried. `TestKnownBugReadingsWithAndWithoutAFeederInTurnDependOnTheWindow` pins it, and checks that windows agree if every reading has the feeder.
