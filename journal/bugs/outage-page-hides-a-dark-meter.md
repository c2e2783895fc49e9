# The outage page called a dark meter moved

**Found by** a model testing the console.

**How it showed.** A meter whose last reading had no feeder was not listed as silent, but counted as moved.

**Cause.** The empty feeder passed for another feeder.

**Fix.** Only a reading that names a feeder shows a move. Any reading shows when the meter was last heard.

**Test.** `TestBrowserShowsTheFiguresAndWarningsOfTheManual`, "a last reading with no feeder is no move".
