# Delete a file only once three whole copies hold it

## The problem

At abbebab, two recoveries that `status` advised destroyed sound data, each on five real processes with 40,000 points.

| faults | cause | left |
|---|---|---|
| Three keepers lose only their logs | The log recorded the epoch in which a store was fed. Without it, each keeper dropped its store. | None, in 4 of 4 runs |
| Each keeper loses another hour's file | A hole had no bounds in time, so no keeper would supply another. The salvage then kept one store, and dropped two. | 33,160, in 3 of 3 |

Each of several places dropped a store for a reason of its own, and none asked whether other copies existed.

## Options

| option | verdict |
|---|---|
| Remove the drop that the first case reaches | It mended that case in 3 of 3 runs, but all was still lost if the files were ahead of the best log. |
| Hold a store in reserve under the range's id | [Tried before](bugs/one-copy-after-a-salvage.md). Such a keeper cannot copy, and 3 of 8 seeds were stuck. |
| Rename the files to `.aside` | Not built. That loses the order of the layers and the deletions in force, so no salvage could use them. |
| Keep the store in the manifest, under a new id | Chosen. One edit sets it aside, and the same code reads it. It replaces the reserve. |

One place now deletes a store unasked, `clearOrphans`. A floor shows only that three copies once existed, so it also asks the leader whether they do now.
After a loss even three whole copies may lack a store's points, and comparing them point by point could not tell a loss from a later delete. So that store waits for an operator, at the price of a second copy on the disk.

## The union

A hole is a box in keys, indexes and times. A source gives any part that is outside its own holes. Parts leave more holes, so every source is first asked for the whole.
The entries that a fork wrote off have indexes that are used again, so the fork's own index stands for them all.

Boxes overstate what a file held, so every store can have a hole in one place and still have points there. A salvager takes those *scraps* before it gives the hole up.

## What failed

Seed 32 of `TestLosingSeeds` found a machine whose value of a point had gone back to an older one.

- The check was first given an excuse, on the guess that scraps were to blame and could not be ordered. That excuse is gone.
- Scraps were indeed put on top in any order, where an older value could win for good. They are now taken lowest index first, across all nodes, each at its own place among the layers. But the guess was wrong for that seed, and 3 of 120 failed.
- The cause was that a copy sent all later layers too. Their values lay low in the asker's store, and the next part covered them until the last was filled. A copy now leaves later layers out.
- Leaving the head out as well broke `TestFilledHistoryWinsOverAnEqualIndex`, so it is still sent.
- One of 300 seeds still showed it, from a merged layer that reaches past the part. The value was in a lower file all along, so the check was wrong to read only the top one. It now looks beneath, and goes on requiring that value.

The same 300 seeds found two more.

- In four, a salvage had not ended after 90 s. Each step waited for the next round of repairs, 250 ms, and there were hundreds. It now looks for answers every 5 ms.
- In one, a second salvage left out points that the first had taken from past a fork. Only stores that were ahead of the fork could answer for its index. Now those that have passed a salvage can too.

After a merge, seed 2 had two forks in a row, and the salvage asked only for what the second wrote off. It now asks for every fork above the floor.

A store that has missed a delete is no source, since the range keeps only the last delete's index. Nor are files without a manifest, whose order is unknown. Both can be exported.
The 40 random seeds caught a planted breach of the first on one commit and not on a later one, so it has a story of its own.

## Former holders

`purge` passed over a replaced node that did not answer, and a range remembered only 16. Now a range lists each until it reports clean, and its leader keeps asking.
No node can tell a scrapped machine from one that is switched off, so `node scrap` asks the operator.
In review, a node could report clean in its first two seconds, before it had looked for `.aside` files. It now looks before it answers anything.
