# Large machines

**Decision:** the manifest repeats each file's outline, tables come and go through a bounded cache, a planned stop leaves a note of its checks, and long merges have a lane of their own.

The manual advises few large machines. A store that listed one year's files many times over showed 1.1 GB of tables for each TB, outside `--memory`, and two reads of each file at a start.
For 20 TB that comes to 22 GB, 40 minutes at a millisecond a read, and then 3.4 days of checking.

## Tables

| option | for | against |
|---|---|---|
| Keep a table only while its file is open | One cache | A new file would have to be opened to be split, and 4,096 tiled files' tables can take 440 MB. |
| A sketch of each file's keys in the manifest | A split never lacks its samples | About 350 bytes a file, in each edit of its store: five times the manifest. Calculated, and not built. |
| **An outline in the manifest, and a cache of its own** | About 20 bytes more a file | The loop cannot wait for a table. |

So a split by bytes asks the scrub to fetch up to 128 tables, and tries again. A layer that is cut while its table is away gets half of the bytes, which only the balancer sees.
A start still reads the newest 4,096 files' tables, so a small node finds damage as soon as it did.

The first design listed each file's first and last key. After a split, that would have left a deleted meter's name in the other half's record. A layer now only says whether its own bounds are the file's.

## Checks

A planned stop says nothing about the disk, so no check follows it. The note keeps what an unfinished check had left, and the scrub's place: without that, a node that restarts weekly would never reach its last ranges.
It names files and no key, for the same reason as above. An earlier program would leave a stale note in place, so it is written only at version 6. A copied folder or a damaged log ignores it.

## Merges

One merge ran at a time, so a purge could wait for 15 GB. Cutting long merges by key would bound that, but leaves partly dead files, which are rewritten at once.
Instead merges of over 192 MiB, and changes of order, take turns with the rest and rest twice as long as they work. One that holds a file which must go is dropped, and starts again afterwards.
So a range that has a delete in the same window every few minutes may never finish that merge, which costs only speed. Every other brief turn goes to a store with points to erase.

Each range waits for its own share of a quarter of a window's width. The 16-day merges of a fleet thus spread over four days, and those of 1,024 days over 256.
We kept that tier: to drop it would have had one correction rewrite each such window that exists. Neither the stagger nor the throttle has been measured beside queries.

## Measured

[A start with 22 TB](figures-before-version-6.md#a-large-disk) meets the targets of 2 GB and 60 s, on a warm folder. The figures of before were calculated, so neither change was measured by itself.
What is left is 850 bytes of heap and 7 µs for each file.

## What stands in the way

The manifest of 20 TB is written whole at the first edit after a start, and at the end of each purge. The look for tainted files goes through all 1.2 million.
