# A point in doubt came back after it had expired

**Found by** a model that read the write path's fixes. Another forced the order in the simulator, where the point came back in 8 seeds of 8. It was not shown on processes.

**How it showed.** A scattered write's offer was saved, and its answer lost. The point expired. Its sender then wrote it to the range, and the piece reached the leader while a longer retention was proposed but not yet applied.
The write was acknowledged, and the point was there again.

**Cause.** A leader lets a point in doubt pass if it has expired, since the log will not store it. It judged by the retention that it had applied, and the piece took its place behind the longer one.
The log let it pass too, as its sender had seen the last step.

**Fix.** Such a piece waits while the leader has a change of the retention on its way, as it does for a delete. It is then judged by the new one, and its write ends as unknown.
A new leader proposes no write until it has applied all that it inherited, so it need count only its own.

**Cost.** A piece in doubt can wait for one commit. Gatherers' adds do not wait, since the longer retention closes the range to them.

**Test.** `TestAPointInDoubtThatHasExpiredIsNotStoredBehindALongerRetention`, with a planted bug.
