# A reading sent with no feeder and then with one came twice

**Found by** the project's own review, and shown by a model testing the Go client and queries.

**How it showed.** The meter's answer had both values at one time.

**Cause.** A point that names a feeder is not looked up, and only summaries let it win.

**Fix.** Every answer by meter drops the empty feeder's copy, which is always the older. It is still stored, and shows by feeder: removing it would put a read before every ordinary write. That rest is open.

**Test.** `TestReadingSentWithAndWithoutAFeederIsOne`; `TestReplacedReadingLeavesTheEmptyFeeder` shows the rest.
