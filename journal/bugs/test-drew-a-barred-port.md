# A test of the console drew a port that browsers refuse

**Found by.** CI, once, on a commit that had passed before.

**How it showed.** `TestBrowserMarksWhatAnAcceptedLossMayHaveTaken` failed with `net::ERR_UNSAFE_PORT`.

**Cause.** `testport` chose at random among 2,400 ports. With a server on each, Chromium 156 refused four: 3659, 4045, 5060 and 5061.
Local clusters chose from 10000 up, and it refused 10080 too.

**Fix.** `testport` passes over those four, and over 4190, which the Fetch standard bars as well. Local clusters start above 10080.

**Test.** `TestNoPortIsReservedThatABrowserRefuses`.
