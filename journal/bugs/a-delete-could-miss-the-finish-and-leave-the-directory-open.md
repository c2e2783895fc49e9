# A delete could miss the finish, and leave the directory open

**Found** by a model reading the code. A delete by meter closes the directory's [fence](../fences.md) only if its caller has heard of version 7. If it has not, a late add could list its meter after the delete's look, and land.
That add is of a write which ended as unknown. A meter with an acknowledged point is listed, so the delete finds its range, which closes itself.

**What was safe already.** A caller that hears of version 7 through its look closes the fence and looks again. A node that knows of the version refuses calls on older sessions, so that their callers hear.
And a range of the directory that logs version 7 only after the look closes its fence by that entry.

**Cause.** A node checked the session only when a call arrived. A keeper that had missed the finish took the scan, caught up for its read check, and then answered on the old session. The caller went on at version 6, with the directory open.

**Fix.** The session is checked again before a scan's first frame. The scan is then repeated on a new session, whose handshake gives the version. A node publishes its version in the turn of its loop that ends the read check, and runs scans only after that turn.
It costs one check for each scan, and one repeat for those that are under way at the finish.

| option | verdict |
|---|---|
| Always close the fence | 0.6.0 does not know the call. |
| Always look twice before version 7 | The second look may meet another keeper that is behind. |
| **Check before the answer** | Chosen. |

**Tests.** The simulator has no sessions, so the order is forced in two halves, and no run of real processes has shown the whole.
`TestACallerKnowsOfAVersionThatTheNodeLearnsDuringItsScan` fails without the fix.
`TestALateAddCrossesNoDeleteThatHearsOfVersion7ThroughItsLook` passes if the look brings the version. With that line taken out, the late add crossed the delete.
