# An HTTP flood starved the node

**Found by** the overload scenarios, and its cause by a model testing crashes and hangs.

**How it showed.** With five nodes on two cores, 9,000 connections were served 1% of capacity, writes took 3 s, and live partners were called silent.

**Cause.** Each connection with bytes was a runnable goroutine, and peers' messages and admitted work waited behind all of them at every step.

**Fix.** Requests pass a line for each route, in which they are parked. The same flood is served about 30%. Refusals still take most of the cores, which is open.
A dump of all stacks during a flood stops the node for about a second, which is open too.

**Test.** `TestACrowdOfRequestsWaitsParked`; `TestAFloodOverHTTPIsServedAtCapacity` for what is left.
