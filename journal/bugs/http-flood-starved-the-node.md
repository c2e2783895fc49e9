# An HTTP flood starved the node

**Found by** the overload scenarios, and its cause by a model testing crashes and hangs.

**How it showed.** With five nodes on two cores, 9,000 connections were served 1% of capacity, writes took 3 s, and live partners were called silent.

**Cause.** Each connection with bytes was a runnable goroutine, and peers' messages and admitted work waited behind all of them at every step.

**Fix.** Requests pass a line for each route, in which they are parked. The same flood was then served 6 to 30%, as refusals took the cores. So beyond 500 a second, refusals are held back for up to 3 s.
In two runs it was then served 4,957 and 8,192 reads a second, where 60 connections had got 3,794 and 5,938 on the same busy machine. A dump of all stacks stopped a flooded node for about a second, and is refused beyond 500 goroutines.

**What is left.** One run of each `meterlab overload` scenario, with five nodes on two shared cores and phases of 15 s, lost no leader. A burst of reads failed no write that was sent, through HTTP or the Go client.
Over HTTP the writes' p99 was 1.8 s, and afterwards the driver could not send 123. Reads and writes at twice capacity were served 89%, and at the 2.8 times that the driver managed 47%. Service was not normal afterwards within the run,
nor was it in a run without the held refusals. A hot range was not tried.

**Test.** `TestACrowdOfRequestsWaitsParked`, `TestSendersWhoTryAgainAtOnceAreRefusedSeldom`, `TestACrowdOfGoroutinesIsProfiledButNotDumped`; `TestAFloodOverHTTPIsServedAtCapacity` for what is left.
