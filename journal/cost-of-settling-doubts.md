# What settling doubts costs

`experiments/doubts/measure.py` asked five nodes over HTTP, on ten shared cores of a machine whose load was about 200. **The runs were starved,** and the same case varies twofold, so only large differences count.
Each figure is the nodes' CPU in ms, as the least of nine queries, in three turns of each program. The earlier one is d77c417b, which has the fix of false zeros already.

| a feeder's hourly figures | before | with [chains](bugs/a-chain-of-faults-outlasted-the-margin.md) and [strays](bugs/a-meter-away-for-one-reading.md) |
|---|---|---|
| A day of 100 registers in use | 12, 20, 28 | 7, 7, 14 |
| Of 100 that were replaced two days before | 18, 30, 21 | 25, 35, 22 |
| Of 100 undeclared daily counters | 96, 112, 122 | 128, 104, 109 |
| An hour of 1,500 loads with a declared interval | 15, 10, 10 | 19, 11, 14 |
| A day of those | 59, 62, 75 | 69, 94, 76 |
| A day of 1,500 with lone readings | 80, 79, 61 | 77, 92, 75 |
| An hour of a feeder with only 100 strays | 4, 2, 3 | 14, 8, 13 |

The first row's work is unchanged, so it shows the noise. A total with a declared interval seems to cost about a quarter more. The look for a fall at a change of feeder was not timed: in a test it adds 3 to 10% to the scans that were allowed.

[False zeros](bugs/false-zeros-were-measured-on-a-new-feeder.md) were timed against b053692f, in two earlier turns of 21 queries. The later figures are from all six turns above.

| a day of 100 registers | before | after |
|---|---|---|
| Never used | 42, 21 | 14 to 25 |
| Never used, with namesakes | 77, 38 | 25 to 42 |
| At zero since a move | 30, 39 | 36 to 61 |

With 30,000 moved meters, `declare ids unique` took 6.1 s by the command, and 2.8 s before it looked for two values. That was one run of each. It was not tried over HTTP, which allows 3.5 s, so it likely fails there at that size.

Two more series of runs are void: they overlapped on the same ports.
