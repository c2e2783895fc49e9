# The console said that a sound feeder's readings had stopped

**Found by** a model testing the console.

**How it showed.** Meters that report every 15 minutes got the warning in a window of 15 minutes.

**Cause.** Their pace was measured inside the window alone. With no two readings there, it was taken to be one bucket.

**Fix.** It is then measured among the readings before.

**Test.** `TestBrowserShowsTheFiguresAndWarningsOfTheManual`, "slow meters have not stopped in a window between their readings".
