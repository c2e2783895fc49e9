# Queries of many feeders ran out of time in long fault runs

**Found by** the project's fault run, seed 1407, which failed 76 owed calls at 5a2adf5. The causes were found in earlier work that never landed, and its fixes and tests were brought over.

**How it showed.** With hundreds of ranges, wide queries took over 6 s, mostly beside full disks.

| cause | fix | test |
|---|---|---|
| A scan read eight ranges at a time, and an empty cache learnt three for each hop. | It widens to 73 while ranges give little, and a search brings up to 128 routes. | `TestManySmallRangesTakeFewRoundTrips` |
| A listing confirmed one range at a time. | It confirms 64 at once. | `TestAWalkListsEveryRangeInFewRoundTrips` |
| A call in line for a busy node was never raced. | After a third of its patience it goes to a keeper with no line. | `TestOneBusyKeeperFailsNoQuery` |
| All of a machine's leads fell to one heir. | Ties go by a hash with the range. | `TestTheLeadsOfAMachineThatGoesFallToSeveral` |
| Repairs began however slowly they ended. | None begins while four moves are under way. | `TestSlowMovesAreNotPiledUp` |
| Beside a full disk, every range made a checkpoint after each write. | One for each 1 MiB, or each 30 s. | `TestANodeShortOfSpaceHasNoCheckpointMadeForEachWrite` |

**What is left.** Seed 1407 ran for 30 minutes on six cores that other work had first call on, with a load average of 100 to 200. It had all fixes but the listing's and the heirs' order in elections.
No owed call failed in the first ten minutes, which held `fill-disks`. After that 2,806 of 619,500 did, and the run ended early because a listing could not finish.
Of 1,030 writes among them, 636 had been turned back for a later write to their keys. We have not told that cost from the lack of cores. `TestAQueryWaitsForKeepersThatAreOnlySlow` shows one remaining cause.

The checker also named 33 increases as `wrong-total`. Each took 3 s or more, and has a row with the right sum and too low a count. That is how the manual marks a step in doubt
when the directory cannot be read, and the checker makes no allowance for it.
