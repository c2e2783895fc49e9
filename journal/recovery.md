# Recovery from an overload

Service should be normal 2 s after an overload, and was after 5 to 11. The local runs here shared a machine whose load was 35 to 140, on cores of their own. **Trust the counts, and only large differences in shares.** No answer was wrong in any.

## The flood

`meterlab overload flood --days 3`, with six nodes on one core and the driver on two. Each line is one run. [The bug](bugs/flood-of-writes-passes-the-gate.md) has the cause.

| build | `--phase`, s | times | % of the peak served | a saved write's median at ten times, s | normal again, s |
|---|---|---|---|---|---|
| 0.6.0 | 12 | 10 | 100 | 3.3 | 5.8 |
| 42f04089 | 12 | 10 | 100 | 3.6 | Not in 6 |
| 0.6.0 | 6 | 2, 5, 10 | 76, 100, 68 | 4.1 | 2.8, then not in 3 |
| 42f04089 | 6 | 2, 5, 10 | 74, 100, 75 | 3.0 | 2.5, then not in 3 |
| Each range's writes are bounded | 10 | 10 | 100 | 1.8 | 4.8 |
| And the gate refuses meanwhile | 10 | 10 | 100 | 1.5 | 2.5 |
| And an express line of only 300 ms, which was dropped | 10 | 10, 2; 5, 10 | 97, 100; 100, 90 | 1.5 | Not in 5, 4.5; 3.5, 4.0 |
| As committed | 6 | 2, 5, 10 | 81, 99, 100 | 1.0 | 2.5, then not in 3 |

The peak is the best phase of the same run, so a run with one multiple says little about it.

## A brief overload

Five nodes share two cores, and 48 other processes spin on those for 8 s. Fifteen clients make 3,000 queries a second, beside 77 scattered batches of 1,000 points. That is half of the script's load, which this machine could not carry at all. One run each.

| build | on time before, % | the first 3 s after: failed, % | from 3 to 9 s: failed, % | from 9 to 16 s: on time, % |
|---|---|---|---|---|
| Before | 48 | 5.4 | 2.9 | 54 |
| [Checks have a class](bugs/checks-of-copies-shut-out-scans.md), with 8 shares | 71; 68 | 8.8; 30.5 | 0.1; 0.8 | 63; 66 |
| And end in turn | 72 | 3.3 | 0.5 | 53 |
| And have 32 shares | 30 | 1.0 | 0.1 | 50 |

They have 16, since writes must still go first.
