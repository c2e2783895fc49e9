# Queries of old data collapsed past the disks' capacity

**Found by** the project, [on capped disks](../old-data.md#not-mended) (K30).

**How it showed.** At twice what the disks could serve, nearly all calls failed, and went on failing after the load fell.

**Cause,** in a model of six disks with the measured costs of each order. A query left its best keeper in three ways: when that was too busy to take it, after a second in line, and after 0.2 s without a word.
The next keeper needs 4 to 20 times the disk for it, and is the best for other ranges. Its own queries then left it in turn.

**Fix.** A keeper that has been quiet for 0.1 s is sent a Hello, and is left at 0.2 s only if that is unanswered. One that is alive is left only for a keeper that has not said for 5 s that it is congested.

| clients | load | served of 1,870, before | after |
|---|---|---|---|
| 1 | 2 times; 5 times | 1,279; 864 | 1,870; 1,866 |
| 6 | | 1,089; 971 | 1,851; 1,823 |
| 40 | | 347; 561 | 1,649; 1,734 |

Before, 53 to 343 queries also failed between 2 and 6 s after the flood. Now none do with 1 or 6 clients. With 40 some still do, and none after 5 s.

**What failed.** Never leaving a live keeper served as much, but one hung disk would then fail all queries of its ranges. Leaving it for a congested one after 2 s kept the collapse going.

**A bug in the fix.** At first the Hello went only at 0.2 s, which doubled the promised delay of a silent keeper. A model testing the change found that. `TestASilentKeeperDelaysOldDataNoLongerThanNew` shows it.

**Cost.** Up to ten Hellos a second from each client to a keeper that keeps it waiting.

**Tests.** `TestQueriesOfOldDataAreServedAtTheDisksCapacity` and `TestOldDataIsReadBesideAHungDisk`.

**What is left.** The run on real capped disks was not repeated, and the model has no writes. A page that is evicted between its fetch and its use still holds a core while it is read again.
Only locking or copying every page would rule that out, and neither was built. Later, a scan came to look again at what it had fetched once it has its core back: `TestPagesEvictedWhileAScanAwaitsACoreAreFetchedAgain`.
