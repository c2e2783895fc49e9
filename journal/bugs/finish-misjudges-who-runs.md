# `upgrade finish` misjudged who runs the earlier program

**Found by** models testing service and the operator's tools.

**How it showed.** It named a machine as a client 40 s after that had lost power. It named a killed node as running, if another was silent. And it missed a client that had been idle for 13 s, whose next write was refused.

**Cause.** A session counted until TCP gave it up, after minutes. The wait for peers to forget a node was timed after a survey that the silent node had held up. The upgrade's restarts end a client's connections, and it opened none until its next call.

**Fix.** An earlier program's connection ends after 15 s with nothing acknowledged. Short keep-alives alone did not do it. The wait is timed from before the survey. A client that was used in the last five minutes keeps one session.
Clients of a8378ce3 do not, and its nodes record nothing of them, so those can still be missed.

**Test.** `TestAnUpgradedNodeSeesAnIdleClientOfItsLastStart`. `TestAnOlderClientWhoseMachineHasGoneStopsCounting` and `TestFinishingWaitsOutWordOfAKilledNodeThoughAnotherIsSilent` fail with the other two fixes taken out.
`TestAnUpgradedNodeSeesAnIdleClientOfItsLastStart` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
