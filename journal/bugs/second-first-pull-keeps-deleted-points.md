# A second first pull left deleted points in a copy

**Found by.** A model testing readers.

**How it showed.** The guide's mirror ran again during its first pull, or that pull was killed between naming its output and naming its cursor.
A second first pull, which has no deletions, was then applied. What had been deleted in between stayed for good.

**Cause.** Nothing kept two pulls off one cursor, and a first pull's output could be applied before any cursor existed.

**Fix.** A pull locks a file beside the cursor. A first pull saves a cursor whose marks are unread before its output is named, so the next gives the deletions and all points.
The guide's mirror runs under one lock.

**Rejected.** Beginning each first pull with a deletion of everything would mend HTTP readers too, but would empty a copy that holds older history on purpose.
Locking the folder would stop pulls of different cursors from running side by side.

**Tests.** `TestAPullIsRefusedWhileAnotherHasItsCursor`, `TestAFirstPullThatDiesAfterItsAnswerIsFollowedByDeletions`.
`TestAPullIsRefusedWhileAnotherHasItsCursor` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
