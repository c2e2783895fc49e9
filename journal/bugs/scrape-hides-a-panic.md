# A panic during a scrape would have left a node stuck and ready

**Found by** a model reading the code. No run has shown it, as it takes another bug.

**How it would show.** The node's loop stops for good, while `/health` and `/ready` stay 200, so nothing restarts it.

**Cause.** A scrape can run the loop's turn on its own goroutine, and Prometheus recovers from a collector's panic.

**Fix.** The collector asks from another goroutine, so the panic ends the process.

**Test.** `TestAPanicInAScrapesTurnEndsTheProcess`.
