# A new client called itself busy

**Found by.** A model testing the clients.

**How it showed.** Of 200 queries that were begun and not yet read, the 133rd failed after 3 s.

**Cause.** `Query` returned with a place at the gate and no call out, so no answer freed the place. Those in line never looked for stale places.

**Fix.** `Query` returns once it has made its own call, a search does not wait for others that have stalled, and those in line look once a second. Giving up the place in that state was tried, and a distant client's gate then refused queries. Unread queries of a dead range still slow the next ones' start.

**Test.** `TestUnreadQueriesHoldUpNoOthers`.
