# A client's corrections waited behind its queries

**Found** by a model testing peak load. Six nodes, no fault, and three Go clients that each served queries and writes, in a burst of 1,500 queries a second.
A write with no feeder took 10 s at the median and up to 20 s, while plain writes took 0.05 s. A few `DeclareExchanges` failed. Nothing was lost or answered wrongly.

**Cause.** Each of a write's look-ups stood at the client's gate as a new query, and could be refused there. So did the reads of an admin's act, most of which are not repeated.

**Fix.** `remote.Cluster.ForChanges` marks every read that is made through it. A write's look-ups use it, and so does all of package `admin`, apart from background scans. `FeedersOf` stays a query.
Such reads are a sender of their own, at the gate and in each node's window, as tokens are at a door. So they and the queries get equal numbers of places, and the gate still bounds and refuses a flood of them.

| option | verdict |
|---|---|
| Pass the gate, as reads of settings do, with owed calls | A write looks up before it comes to the gate of writes, so nothing would bound a flood, and its calls would always go before the queries'. The flood test fails so. |
| A gate of their own, with owed calls | Bounded, but a standing line of owed calls would still shut out queries. Judged by reading. |
| Mark `settle.LookUp.read` | Queries use it too, and an admin's acts have other reads. |
| **A sender of their own in the same windows** | Chosen. |

**Cost.** A flood of such writes, or of an admin's listings, now takes up to half of the places from its client's queries.

**Tests.** `TestAChangeWaitsBehindNoneOfItsClientsQueries` failed without the fix in three runs of three for an exchange, and in one for a write, since a flooded gate lets some newcomers go first. It passed 40 runs with it. `TestAFloodOfWritesWithNoFeederWaitsInItsClientAndLeavesRoomForQueries` guards the bound, and failed without the fix too.
Three drafts were wrong. The first one's nodes never said that they were busy, so their own line grew without end. The second hung with and without the fix, since its pipes had no buffer.
The third timed one request, which varied from 0.4 to 2.1 s with the fix, and once in five runs was prompt without it. The test now times five. A delete has no test, as the model cluster does not serve one.

**Runs.** With the fix, the finder's script passed its one run, on twelve cores that others were using too. Corrections took 0.25 s at the median and 0.50 s at most, and none failed. The figures from before are the finder's.
