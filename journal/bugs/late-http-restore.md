# An HTTP restore ran after its repeat, and undid corrections

**Found by** a model testing the operator's tools.

**How it showed.** The node that took `POST /v1/restore` was cut off, and did not see its caller hang up. The restore was repeated at another node, and 100 corrections were acknowledged.
The network was mended, and all 100 had the backup's value again.

**Cause.** The first request had yet to mark its keys, so it began as a new restore.

**Fix.** The marking is a request of its own, and its answer names the run. The second request may only take over that run's marks, which each range's log judges. So either nothing has been written since its sender last heard, or it is refused.
A first request that comes late writes nothing, but marks the keys for 30 s, and ends a run of the same restore that is under way.
[A delete's tickets](late-http-delete.md) would lapse with every late reading or new leader in the whole cluster. A count of the restores would miss a request that was given up and not repeated.

**Test.** `TestAnHTTPRestoreThatWasHeldUpUndoesNothing`, `TestAClaimThatIsNotTakenUpLapses`.
