# SQL

**Problem.** No standard tool could connect, and a percentile of voltage moved 1,381 MB for 425 bytes. SQL had to give PostgreSQL's answer or a refusal, and leave the work to the keepers.

Unless a section says otherwise, figures are from two cores of a busy shared machine, with `up --demo` on the same two.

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

Canned answers to the recorded look-ups would break with each client's next version. The catalogue is ordinary small tables, and the executor has correlated subqueries for them alone.
Functions that clients apply only to empty tables are declared, and fail by name if they are ever computed. psql 18, which had not been recorded, needed one more such function and one column.

## A meter's hour

The gateway's CPU for 360 rows, by `wrk` and `pgbench`, in three rounds:

| | JSON | prepared | plain statement |
|---|---|---|---|
| At first | 325, 304, 261 µs | 334, 301, 201 µs | 634, 479, 427 µs |
| With no copy of each row for `SELECT *` | 246, 289, 315 µs | 242, 266, 289 µs | 476, 562, 525 µs |

That change is within the noise. In a profile, printing the rows is 23% and making the plan 7%; most of the rest is the read and the sockets. A plain statement pays about 230 µs for parsing and analysis.

`experiments/sql/run.sh` then gave each of five nodes, the gateway and the driver four cores of its own, on a quiet machine. It holds 20,000 meters with six hours of three channels.
Each query asks for a random meter and hour, and its rows are counted. Three runs, at commit ba72ae08:

| | gateway's CPU, µs | nodes' CPU, µs | p50, ms |
|---|---|---|---|
| JSON | 777, 752, 819 | 1,004, 1,040, 1,168 | 1.39, 1.38, 1.51 |
| Prepared | 649, 605, 666 | 921, 798, 962 | 1.37, 1.24, 1.41 |
| Prepared, in binary | 608, 558, 594 | 898, 769, 901 | 1.31, 1.17, 1.30 |
| Parsed each time | 895, 808, 918 | 884, 780, 976 | 1.53, 1.37, 1.60 |

The aim was for a prepared statement to be level with JSON, and it is. JSON went first, just after a start, which may have cost it some of the difference.

## Small queries beside a fleet-wide one

The aim was a p99 within twice the usual. In the same set-up, 1,000 prepared statements a second ran for 2 s beside one analyst who repeats a query. Their p99, in ms, in three runs:

| | alone | beside increases | beside a percentile | beside 43 million readings at the gateway |
|---|---|---|---|---|
| At first | 3.1, 2.8, 4.6 | 6.5, 7.5, 9.1 | 7.3, 8.0, 8.9 | 5.1, 5.2, 4.9 |
| Long work lets the network in each 250 µs, and not each 1 ms | 3.2, 3.0, 3.9 | 8.3, 8.4, 7.5 | 6.7, 7.8, 8.4 | 5.0, 4.7, 4.4 |
| Each 60 µs | 3.9, 2.8, 2.8 | 8.7, 7.8, 7.1 | 7.5, 8.6, 7.8 | 6.3, 4.8, 5.7 |
| At first, again | 3.2, 2.2, 4.8 | 8.1, 7.5, 10.1 | 8.0, 9.2, 14.5 | 5.7, 5.2, 6.8 |
| Each 250 µs, with `sched_yield` | 2.6, 2.7, 3.2 | 4.4, 3.8, 4.7 | 3.2, 3.7, 2.9 | 8.9, 6.0, 12.0 |

We had guessed that small queries waited for Go's scheduler, and the shorter slices show that they did not. They wait for the system's: a woken thread stands behind a busy one.
The yield brought the keepers' two jobs from 2 to 4 times the usual p99 down to 0.9 to 1.7 times, and JSON's likewise. It cost the percentile a third of its speed, and only while small queries came.
`experiments/sql/brief-slices.patch` has those trials.

What we kept differs from the trial in two ways, and has not been timed on cores of its own:

- Only keepers that make a digest yield. On the gateway it made things worse, and plain scans are the main job.
- Beside four processes that never yield, the trial ran the percentile 2 times where it had run 6. So after a long wait, work now keeps the core for as long. It then ran 5 times.

With everything on four busy cores, as under `meterline up`, it took the median beside the percentile from 10 to 5 ms and the p99 from 45 to 23, in one run each. The usual p99 there was 6 to 17 ms.

## A token's limits

Turns by token share a door fairly, but do not bound one analyst. Limits stand between a token's right and its digest, since a name may have any words and a misspelt limit must be an error.
A query past the limit waits a little before it is refused, because a dashboard sends all its panels at once. No keeper sees the whole of a Go client's query, so a limited token may not scan at all: a limit that one program passes by is none.

## What the comparisons found

- `count(*)` of a subquery's groups left out those whose first figure was NULL, as a plan's count does. One of the first 2,500 random queries showed it.
- `x ^ 2` differed in its last digit in 4 of 15,000 queries. We had rounded correctly, on the wrong guess that the C library's `pow` does. Powers that need rounding are now refused.
- `increases(...) WHERE meter = '7'` became a selection of that meter, which joins its feeders, and so gave other rows than filtering would. It now selects the meter's feeders.
- 100,000 ill-typed and mutated statements showed an `avg` of -0 where PostgreSQL has 0, a missing cast from `time` to `interval`, and a few statements that only PostgreSQL refused. `trunc('1')` still is one.
- About 400 statements in the shapes that analysts, Grafana and `postgres_fdw` write, and 66 with parameters from psycopg and SQLAlchemy, had no wrong row. They showed two malformed literals and some untyped parameters that only PostgreSQL refused,
  and NaNs whose bits reached CSV and JSON. Most of what they found was refusals: comparisons of rows, `to_char`, other spellings of dates, `LIKE ... ESCAPE` and running sums. `sum(CASE ...)` was answered, but brought every reading to the gateway.

Sums of eighths are exact, so the sample's floats can be compared as text. With the error of a failed read swallowed (`sql-hides-failure`), the fault run broke three rules within one fault.
