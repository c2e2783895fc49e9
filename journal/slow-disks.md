# One slow disk, and a paused keeper

**The problem.** One disk in twenty that took 700 ms to sync set the whole cluster's p99, and `status` said healthy. Only a sync of over a second counted as a stall.

**Why.** A seat applies no entry before it has synced it, though the others have long committed it. So its leads acknowledged late, and as a keeper it held up every read of any range that was being written.
Clients hedge, but not away from a live keeper whose order suits the query.

## What was built

1. **Disks are judged against their partners.** A node notes its longest sync in each quarter of a second. It is slow if 7 of the last 12 are over four times its partners' median and 30 ms more.
   It then passes on its leads, witnesses sync at once in its place, partners offer it no seats, and `status` names it.
2. **Reads [pass](calm-wait.md) the entries that do not touch them,** so most never notice.
3. **The rest are answered `Behind`,** if the client says that it has another keeper to try. Asked again, the keeper waits and serves, so no service is lost.

| option | why not |
|---|---|
| Apply committed entries before the seat's own sync | A flush could put the store ahead of the log, which recovery would then have to allow for. Not tried. |
| A lower fixed limit | On disks that are all slow, every lead would go round and round. |
| Refuse all reads on a slow disk | Old data would spill to keepers that need 4 to 20 times the disk for it. |

Twenty one-thread nodes on four cores of a busy machine, with one node's syncs delayed by `strace`. Each cell is the p99 in ms of 20 s, after the first 15. One run each.

| delay, ms | before: feeder queries; writes | after | again, with the last change below |
|---|---|---|---|
| 0 | 21; 27 | 17; 15 | 12; 16 |
| 300 | 218; 605 | 13; 10 | 12; 27 |
| 700 | 1,002; 345, beside other tests on those cores | 18; 25 | 7; 9 |

The node went from 15 leads to none. In the simulator, without the third part alone, a feeder's p99 goes from 9 ms to 674.

## A paused keeper

A keeper that suits a query was probed after 100 ms of silence, and raced after 200. That is now 30 and 60, if it has been answering in under 8 ms and the hedging budget allows.
On an idle machine with no writes, the slowest query beside a paused node took 204, 23 and 206 ms before, and 35, 21 and 53 after. On a crowded one it took 45 and 106.

## What was wrong

- When all disks slowed together, the first node to count seven blamed itself. Nodes now tell each other what three of their samples have reached.
- `Behind` was at first said only after the read check, so such a query took twice the usual time, and 6 seeds of 24 just missed the target. A keeper now also looks at its own log when the scan arrives.
  One seed still missed, where ranges split during the measurement. The story now pauses the balancer.
- Racing every silent keeper at 60 ms brought back the [collapse on saturated disks](bugs/old-queries-spill-to-dearer-keepers.md): 68 queries of 1,870 were served in its model, whose probes can be late.
  Sparing keepers that had said they were congested gave 578. Going by each keeper's usual wait gives the former 1,649.

## What is left

- A slow leader's writes are slow for the first 2 s. A disk that is slow less than half of the time, or by under 30 ms, is never named.
- Calls for a followed feeder are not answered `Behind`. They rely on their hedges.
- Saturated disks have been run only as a model.
