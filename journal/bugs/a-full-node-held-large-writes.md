# A full node held large writes for as long as it was full

**Found by** [the load by district on 240 servers](../the-largest-fleet.md#on-240-servers). On 485, eight loaders had given up on a request that got no answer for a minute.

**How it showed.** In each of two runs, one server with no idle time kept writes of 100,000 lines for 21 to 30 s, where a 503 is promised within 3.5 s. Their senders had left at 20 s.
Its stacks showed seven of them waiting for the core in the middle of parsing. On the other server, one still waited for its first turn.

**Cause.** A body of over 1 MiB makes its write bulk work, which has one share of the cores in about 120. It gives the core up every few milliseconds, and then goes behind all other bulk work, such as copies of history.
Those waits had no limit, and the write's deadline was looked at only once a part had been parsed.

**Fix.** A write that is still waiting as bulk when its time is up moves to the writes' queue. It then soon reaches its refusal, and the sender turns to another node.

| other options | why not |
|---|---|
| Never treat a write as bulk | A load of history would take five sixths of the cores from queries, and have small writes refused as busy. |
| Move it at half of its time, so that it may still be saved | A full node is better off without it. |
| End the wait with an error | Parsing, unzipping and the client all yield in places that cannot fail. |

**Cost.** A write that rightly outlasts 3.5 s in one part, as with many moved meters, no longer gives way from then until the part ends.

**Test.** `TestALargeWriteGivesWayOnlyUntilItsTimeIsUp`. Without the fix its write takes the whole minute for which the core is full.

**Not shown:** that this was what held the requests on 485. The counters of five of the servers that they went to show idle time throughout, and other servers could not dial two of those. So we think that the tunnel lost them.
The benchmark's loaders now give each try 20 s, so either would cost them one try.
