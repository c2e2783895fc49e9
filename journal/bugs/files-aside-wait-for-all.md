# Files that were set aside waited for the whole cluster

**Found by** the developers, by argument.

**How it showed.** They went only after 30 s in which no range was short of copies, which a large cluster never has. They may hold deleted points.

**Cause.** It asked that all ranges be whole at once. It is enough that each has been, since the file was set aside.

**Fix.** The node goes through the ranges in key order, twice, and waits at each until its leader calls it whole. That costs about four calls a range, on a node that has such files.
One range that stayed short still kept them, since a damaged file cannot tell whose last copy it is.

**Second fix.** A range that serves, and whose leader names the node neither as a seat nor as a former keeper, is passed over. By the same rule the node would delete its sound files of that range.
The node's own short ranges still keep the files, as they must, and so does a range that is down, which cannot say.

**Test.** `TestFilesAsideGoThoughSomeRangeIsAlwaysShortOfCopies`, `TestFilesAsideStayWhileOneRangeStaysShortOfCopies`, `TestFilesSetAsideGoOnlyOnceEveryRangeHasBeenWhole`,
`TestFilesAsideGoThoughARangeOnOtherMachinesStaysShort`, `TestFilesAsideStayForARangeThatMayStillNeedThem`.
