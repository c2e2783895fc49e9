# What the fixes since a8378ce3 cost

`meterlab bench --duration 20s --long-meters 2 --past-feeders 2` ran three times on each commit, in turn, on an idle 32-core machine. Each run had 2,037 queries and 40 writes, and none failed or was wrong.

| ms, in each run | a8378ce3 | 2e084e08 |
|---|---|---|
| Queries, median | 1.45, 1.38, 1.32 | 1.40, 1.30, 1.52 |
| Queries, p99 | 14.5, 15.1, 14.4 | 12.6, 12.3, 13.4 |
| Writes, median | 3.94, 4.10, 4.05 | 3.96, 4.37, 4.13 |
| The slowest write | 10.3, 7.70, 5.97 | 8.47, 10.2, 10.0 |

The ranges overlap. But that load is light, and has none of the calls that became dearer, which were not timed:

- A query of several feeders makes two more calls to each range, and waits twice for one that is down.
- An increase of some feeders looks its meters up once more.
- The first polls of meters that have left a feeder [can fail after the upgrade](bugs/finish-fails-the-first-polls.md).
