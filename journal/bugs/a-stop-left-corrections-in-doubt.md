# A planned stop failed scattered corrections that were sent to another node

**Found by** a model testing scattered writes.

**How it showed.** Twelve writers sent corrections for 48 feeders to one node, while the other six were restarted in turn with SIGTERM. At about one stop in 25 a write got 503, with "a node failed while it carried some of the points". Nothing was lost.

**Cause.** The node had handed over its ranges, but then broke its clients' connections. A piece or an offer that was just on its way went unanswered, though it would only have been turned back.
Its points were then in doubt, and a correction in doubt ends as unknown. That was inferred, and no failing call was traced. The transport's test shows such unanswered writes at every stop.

**Fix.** After its HTTP requests, a stopping node answers each further call with *stale*, which says that it did not run. It sends each client a farewell, and the client hangs up once its calls have ended. The node waits up to 1 s for that.

| not taken | why |
|---|---|
| Close each session once it has no call | A call can still cross the close, which was the bug. |
| Answer *stale* for a fixed time | An idle client hears nothing, and its next call can cross the close. |

**Cost.** A stop takes 1 s longer if some client is frozen, has a long call, or speaks only version 6. The last gets no farewell, so its write can still cross the close if it was idle for that second.

**Runs** of the finder's script, on four shared cores:

| build | stops | writes | failed |
|---|---|---|---|
| Before | 7, ended by the failure | 943 | 1 |
| After | 60 | 9,123 | 0 |
| After, again | 55, ended by the failure | 8,375 | **3** |
| After, with later changes, and no suite beside it | 46 | 6,985 | 0 |

The three came 7.9 s after a SIGTERM, where a whole restart took about 2.5 s, and the bug shows within 0.2 s. Two test suites had been started on its cores a minute before.
So I infer that a starved node left an offer unanswered. Its logs were not kept. In the last run a stop took 0.14 to 0.22 s.

**Tests.** `TestAStopLeavesNoWriteInDoubt`, which failed in 10 runs of 10 without the fix, and `TestAStopAnswersItsCallsAndIdleClientsHangUp`.
