# A lost range that no node remembered was dead for good

**Found by** `TestLossOfTheFirstRangeCanBeAcceptedAfterAMove`, once in CI, where `node forget --accept-loss` gave up after 45 s and the error was cut off.

**How it was traced.** 60 more runs on three busy cores passed. Four took 27 to 35 s, which we took for the cause. In the one that we read, the test had given its second command, with `--disks-are-current`.
The real command was then run on the simulator, and failed 2 of 9 seeds with "found no range that holds". In CI's log, the orders name seats of 14 ranges of points, where the test makes 16. So two had probably been on the same five machines as the first range.

**Cause.** A range with no log left was [founded again](range-with-no-log-left.md) only from its last route, which names the five nodes that must answer. With no route, the command passed over its keys in silence, and would have every time.
Routes outlast a blackout only in the hints, which are saved every 10 s and have only the top of the tree. That cluster was 10 s old. In a large one, most ranges are in no node's hints.

| option | verdict |
|---|---|
| Keep each neighbour's route in a range's log | It costs an entry for each move of a neighbour, and two neighbours can be lost together. |
| Give up any gap | Five machines that are only switched off would lose their range. |
| Give it up if no node that anyone knows of is silent | Chosen. |

**Fix.** If no route with a named node begins at a gap, and five nodes or more are named, the whole gap is given to a new range. First the tree gets 15 s to lead to every running node.
Then all must answer that are named, have a seat beside a running node, are heard by one, or are in any route that overlaps the gap.

**What is left.** Five machines that are off, and that no running node has any word of, lose the range to the new one, and their points are set aside when they return. That is the limit of [the earlier rule](given-up-range-comes-back.md) too.

**Tests.** `TestRangesThatNoNodeRemembersAreFoundedAgain` and `TestNoRangeThatNoNodeRemembersIsGivenUpWhileANodeIsSilent` failed 4 of 4 seeds before, and passed 16. `TestTheCommandAcceptsTheLossOfTheFirstRangeAfterAMove` keeps the hints.
On processes, with the survivors' hints deleted, the command failed twice of two before, and then succeeded twice, in 17 s.
