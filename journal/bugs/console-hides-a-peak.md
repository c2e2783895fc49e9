# The console hid the peak after a blackout

**Found by** a model testing the console.

**How it showed.** Two minutes at 100 kW after an hour of darkness gave a highest total of 20.

**Cause.** The first bucket of each stretch was dropped as unfinished, though every meter covered it.

**Fix.** A bucket stays if all the meters cover it, or if its load is above the next whole bucket's.

**Test.** `TestBrowserShowsTheFiguresAndWarningsOfTheManual`.
