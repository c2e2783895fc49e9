# A paused node whose name was taken stayed shut out

**Found by** a model testing the operator's tools.

**How it showed.** An empty process was started under the name of a node that was paused for 6 s. Neither exited. With the second stopped, the first stayed out until it was restarted, while its `/ready` gave 200 and `status` through it called the others silent. Nothing was lost.

**Cause.** To its peers the second is a restart, so the first is a start that is over, whose envelopes they ignore.

**Fix.** To take it back as it is would let seats vote that have not recovered from what the other did in their name. So a peer to whom the second has fallen silent tells the first that its start is over,
and it starts again within its process, as after a failed disk. While the second runs, the first is told where that is, as any second process is. It used to stay if it had served a range, and now exits unless some partner still deals with it.

**Test.** `TestANodeWhoseNameWasTakenForAMomentStartsAgain` and `TestNodeWhoseNameWasTakenInAPauseExitsOrRejoins`.

**Again.** A model testing this fix had a second process restart a healthy node, which then could lose its name. A node that shares no range with the first does not watch it, and took the second for its restart.
Only a partner's word now counts. That was not enough, as such a node can become a partner later, and would then never have dealt with the first.
So a start is retired only by those that were watching it. `TestAStrangerRestartsNoHealthyNode`, `TestOnlyAWatcherRetiresAStart`.
