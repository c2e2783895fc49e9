# The console left figures unmarked, and blamed the wrong thing

**Found by** a model testing the console. The test of an accepted loss found that the health then read "Healthy".

**How it showed.** A partial outage page had bare figures and named no keys. A reading between its two requests counted as a move. An empty length and a future time were taken. A trace blamed the directory for a range of points, and Show trimmed an id's space.

**Cause.** Each page had its own checks, or none.

**Fix.** The pages share the check of the address and the list of gaps. A move needs another feeder, a trace follows the gaps, and the health names partial ranges.

**Test.** `TestBrowserMarksWhatAnAcceptedLossMayHaveTaken`, `TestBrowserShowsTheFiguresAndWarningsOfTheManual`.
