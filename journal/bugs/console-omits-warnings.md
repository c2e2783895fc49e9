# The console did not warn of dark meters

**Found by** a model testing the console.

**How it showed.** Slow meters' readings seemed to stop when their holds ran out. A window that began in the dark, and a feeder of over 1,000 series with half dark, had no warning. Deleted meters caused a false one, and an unknown channel of a large feeder gave no message.

**Cause.** It judged from the total's buckets, and from a listing that was cut at 1,000 series and kept while the subject stayed.

**Fix.** It asks for the channel's last readings, which give the meters, the true stop, and whether any came before the window. The listing is made for each view. That is two requests more.

**Test.** `TestBrowserShowsTheFiguresAndWarningsOfTheManual`.
