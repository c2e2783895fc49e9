# SQL

**Problem.** No standard tool could connect, and a percentile of voltage moved 1,381 MB for 425 bytes. SQL had to give PostgreSQL's answer or a refusal, and leave the work to the keepers.

All figures are from two cores of a busy shared machine, with `up --demo` on the same two.

## The parser

`wasilibs/go-pgquery` is PostgreSQL's own grammar as WebAssembly, so it needs no cgo. The other Go parsers were unavailable or did not compile, and our own would have had to match PostgreSQL's precedence and keywords.

- Its typed tree is protobuf, whose types every node would register at start. We take its JSON and read fields by name. That loses the compiler's check of names, and the tests make up for it.
- The first parse takes 1.5 s and peaks at 285 MB, of which 34 MB stay. It is begun when a client first logs in, so a gateway that only takes writes never pays.
- The library walks a tree by recursion, on stacks with no guard inside one shared memory. Recovering from its panic would leave that memory in doubt. So the depth is bounded first, from the library's own tokens.

What a node pays, from the commits before and after, in turn:

| | before | after |
|---|---|---|
| Program | 45.2 MB | 55.8 MB |
| `meterline version`, mean of 200 runs, twice | 12.8, 12.7 ms | 13.5, 13.1 ms |
| Allocated by initialization | 2.34 MB | 2.40 MB |
| An unfounded node's anonymous memory, three starts | 6.1–6.3 MB | 6.1–6.2 MB |
| Its resident pages of the program's file | 23.0–23.1 MB | 24.9–25.1 MB |

The wire is pgx's `pgproto3`. `psql-wire` has no `COPY TO`, which ADBC needs. Values are our own code over `shopspring/decimal`, as no library that we knew prints, rounds and divides as the server does.

## Pushing down

A plan groups by names and one bucket. Matching only those shapes would send readings to the gateway for a profile by hour of day, a `LIKE`, or a `FILTER` on the channel.
So each expression of time has a *grain*: buckets within which it is constant. The keepers group by the finest grain and all the names that are mentioned, and the gateway
evaluates the query's own expressions on each bucket's start. Nothing is rewritten, so nothing can be rewritten wrongly. Where the keys are exactly the plan's, `HAVING`, top-k, percentiles and outer groups follow.

Not pushed, because a plan would differ: division by a figure, which must fail on zero; ranges of feeders, which sort otherwise as text; and calendar buckets over a change of clock that is off the hour, or repeats a midnight.
A window with no start has such a change in most zones.

Bytes that reached the gateway for the recipes, by `EXPLAIN ANALYZE`, against those for a day of the same channel's blocks. The demo has 20 meters a feeder.

| job | bytes | of the blocks |
|---|---|---|
| Voltage by 10-minute means | 2,306 | 0.5% |
| 95th percentile | 1,217 | 0.3% |
| Top 100, by subtraction | 3,146 | 1.0%, as all 100 meters are in it |
| Top 100, by increases | 16,160 | 5% |
| Peaks | 33,783 | 4.5% |

The last two miss the aim of 1% at this size. A total's bytes go by feeders and buckets, and not by meters.

## The catalogue

Canned answers to the recorded look-ups would break with each client's next version. The catalogue is ordinary small tables, and the executor has joins and correlated subqueries for them alone.
Functions that clients apply only to empty tables are declared, and fail by name if they are ever computed. psql 18, which had not been recorded, needed one more such function and one column.

## A meter's hour

The gateway's CPU for 360 rows, by `experiments/sql/small.sh`, in three rounds:

| | JSON | prepared | plain statement |
|---|---|---|---|
| At first | 325, 304, 261 µs | 334, 301, 201 µs | 634, 479, 427 µs |
| With no copy of each row for `SELECT *` | 246, 289, 315 µs | 242, 266, 289 µs | 476, 562, 525 µs |

That change is within the noise. In a profile, printing the rows is 23% and making the plan 7%; most of the rest is the read and the sockets. A plain statement pays about 230 µs for parsing and analysis.

## What the comparisons found

- `count(*)` of a subquery's groups left out those whose first figure was NULL, as a plan's count does. One of the first 2,500 random queries showed it.
- `x ^ 2` differed in its last digit in 4 of 15,000 queries. We had rounded correctly, on the wrong guess that the C library's `pow` does. Powers that need rounding are now refused.
- `increases(...) WHERE meter = '7'` became a selection of that meter, which joins its feeders, and so gave other rows than filtering would. It now selects the meter's feeders.
- 100,000 ill-typed and mutated statements showed an `avg` of -0 where PostgreSQL has 0, a missing cast from `time` to `interval`, and a few statements that only PostgreSQL refused. `trunc('1')` still is one.

Sums of eighths are exact, so the sample's floats can be compared as text. With the error of a failed read swallowed (`sql-hides-failure`), the fault run broke three rules within one fault.
