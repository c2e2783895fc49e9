# A closed client left its pins

**Found by** a model testing the Python package.

**How it showed.** A program opened a connection for each preview, and closed it with a long answer half read. After 256 previews, in 8 s, its token was refused every long answer for two minutes.

**Cause.** `Close` dropped the connections first, so the release of the pins could not be sent. A Go client and a stopping gateway did the same.

**Fix.** The operation that renews pins is a `route.Lease`. A client that closes gives each one back before it drops its connections.

**Cost.** `Close` waits for one round trip if an answer is pinned, and no longer for a silent node than any release does.

**What it leaves.** A killed reader's pins still lapse only after two minutes.

**Test.** `TestAClosedClientLeavesNoPins`, which fails after 256 previews without the fix.
