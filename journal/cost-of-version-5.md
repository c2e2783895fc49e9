# What the fixes since a8378ce3 cost

`meterlab bench --duration 20s --long-meters 2 --past-feeders 2` ran three times on each commit of a pair, in turn, on an idle 32-core machine. Each run had 2,037 queries and 40 writes, and none failed or was wrong.

| in each run | a8378ce3 | 2e084e08 | a8378ce3 again | 1021ce2e |
|---|---|---|---|---|
| Queries, median ms | 1.45, 1.38, 1.32 | 1.40, 1.30, 1.52 | 1.57, 1.37, 1.46 | 1.65, 1.76, 1.41 |
| Queries, p99 ms | 14.5, 15.1, 14.4 | 12.6, 12.3, 13.4 | 15.2, 12.8, 15.2 | 14.1, 14.4, 12.7 |
| Writes, median ms | 3.94, 4.10, 4.05 | 3.96, 4.37, 4.13 | 4.76, 3.83, 3.73 | 4.42, 4.48, 3.56 |
| The slowest write, ms | 10.3, 7.70, 5.97 | 8.47, 10.2, 10.0 | 8.60, 6.76, 6.59 | 9.11, 9.92, 8.70 |
| CPU seconds, the driver's too | | | 31.3, 27.3, 29.0 | 32.7, 32.9, 28.8 |

At 1021ce2e the middle run's medians are 13% higher for queries and 15% for writes, and its CPU 13%. Those ranges overlap, so three runs do not settle it. The slowest write is slower in every run.

Two later pairs showed no such cost:

| in each run | a8378ce3 | 33d23741 | a8378ce3 | 8e4ac83f |
|---|---|---|---|---|
| Queries, median ms | 1.46, 1.36, 1.35 | 1.45, 1.35, 1.39 | 1.36, 1.53, 1.58 | 1.53, 1.60, 1.56 |
| Queries, p99 ms | 13.7, 13.7, 13.6 | 12.8, 12.8, 13.0 | 12.6, 13.6, 13.9 | 12.8, 13.1, 12.7 |
| Writes, median ms | 4.05, 4.15, 4.06 | 4.17, 3.78, 3.88 | 4.00, 4.40, 4.07 | 3.94, 4.30, 3.87 |
| The slowest write, ms | 10.7, 6.93, 9.00 | 6.97, 7.18, 6.11 | 6.95, 7.72, 8.41 | 8.57, 10.4, 6.32 |
| CPU seconds, the driver's too | 29.2, 28.0, 28.1 | 29.6, 27.2, 27.1 | 24.8, 28.1, 27.9 | 28.0, 28.9, 27.0 |

That load is light, and has none of the calls that became dearer, which were not timed:

- A query of several feeders makes two more calls to each range, and waits twice for one that is down.
- An increase of some feeders looks its meters up once more.
- A delete by feeder makes one more call to each range.
- A total reads an undeclared id again if it takes turns on feeders. That alone [was timed](bugs/wandering-meter-depends-on-the-window.md).
- A backup reads again the meters that were refiled while it ran.

Each bug's file has what its fix costs in availability.
