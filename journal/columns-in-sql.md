# Columns in SQL

**Problem.** Four of a utility's seven month-end jobs were refused: a time-of-use bill and transformers' peaks for want of a join, and meters' peaks and gaps at the limit of 256 MiB.
The executor made a row of 48-byte values of every reading, and held every group, window and `DISTINCT ON` to the end. A plain loop over the Go client beat DuckDB on all four, so the store was not the cause.

**Roofline.** A job that needs every reading cannot cost less than fetching and decoding them. For the 60 million readings of one channel below, that is 1.2 s of CPU, or 21 ns each, as a bare `count(*)` on the gateway shows. A job that keepers finish from summaries costs about 1 s.

## Batches

A batch is one run of one series, so its names are constants and its values are the client's own slice. Columns that nothing uses are nil.

| choice | why |
|---|---|
| A kernel gives up at a NaN, an overflow or a zero divisor, and the function itself is then called for each row | PostgreSQL's rules stay in one place. |
| A part that fails is halved, down to one row, which the old evaluator takes | The rows before a faulty one are still given, as `LIMIT` and cursors need. The same halving bounds a batch of long texts. |
| Any other expression of one column is remembered by its value | `extract` allocates, and a month has 2,980 times. No function needed a loop of its own. |
| Keys are numbered a column at a time, trying first the entry after the last row's | A constant costs one look-up a batch, and series that share their times need no hashing. |

Not built: selection vectors and dictionaries. Filters copy the columns that are still used, which are mostly two.

## Stretches

Steps do not rely on an order. A source numbers *stretches*, and promises only that rows which are alike in some columns lie in one. If it cannot keep that promise, all rows are one stretch, and the step holds them as before.

A feeder's rows come together, but a meter that has moved is on two. The options for `PARTITION BY meter`:

| option | outcome |
|---|---|
| Read every meter by itself | About 0.5 ms a meter, which is 10 s for 20,000 |
| Hold the moved meters' rows | Grows with the fleet |
| Pass over the meters that the directory has on several feeders, and read those afterwards | Kept. The engine already confirms that list at the end of a read, or reads from pins. |

## Joins

Transformers' peaks make 3 million groups, and a transformer's meters may lie anywhere. Counting down each transformer's meters would never finish one that has a dead meter. So the small side is put in order of transformer and taken in lots of about 500 meters, and each lot is a selection and a stretch.
The same code looks `meters` up for a stream of readings, and joins two channels.

At first a lot was read by meter, with a call for each, and the job took 19.4 s. A lot now goes as one span for each feeder, and keepers skip the meters that are not listed. That alone took it to 5.6 s. Both runs were on a busy machine.

## Bands

The bill groups 15 million hourly increases into three bands for each meter. A table of calendars would have needed a new declaration, and would serve only statements that name it.
Instead the gateway computes the statement's own expressions of time for each of the window's buckets, and tells the keepers which buckets came out alike. They merge those under the first one's time, from which the gateway computes the same values again.

| the bill | gateway, s | nodes, s |
|---|---|---|
| Batches and joins, with hourly rows at the gateway | 4.9 | 7.1 |
| Bands, and meanwhile a longer search for outages | 3.2 | 17.7 |
| Keepers reuse each meter's loads, where they grew a slice anew | 2.2 | 9.2 |
| The fleet is read once | 1.3 | 4.9 |

Each row is one run, and the machine's load differed. Bands were expected to be a pure gain, and at first were a loss: with a step, the engine held the whole sweep, found it too long to give unchecked, and made it all again from pins.
It now checks what it already holds, up to 32 MiB of rows.

## Parquet

Two million rows of the jobs' shape, through the library's column writers, in one run each on a starved machine. Only the ratios mean anything.

| | CPU | bytes a row |
|---|---|---|
| Plain columns | 1 | 3.56 |
| Times as differences | 0.92 | 3.06 |
| And a dictionary for text | 0.88 | 3.05 |
| And zstd's fastest level | 0.52 | 3.30 |

## Where the misses go

[The figures](../docs/reference/performance.md#a-utilitys-month) are of the change as a whole. Batches and stretches came together, and were not timed apart.

| job | profile | what stands in the way |
|---|---|---|
| Energy | The nodes take 3 s and the gateway 1.2. In an earlier profile, at 2.9 s, 65% of the gateway's time sought the readings around the window. Before that search was widened it took 0.45 s. | The search, and the keepers' accounting for registers. The executor sees 20,000 rows. |
| Bill | On a keeper, 28% books the register into hours, 28% turns those into rows and groups them, and 10% copies shares into loads. The gateway's time is the same search. | Each of 15 million hours is booked before it is merged. Booking straight into bands would leave 124 a meter, but changes what `count` and `min` of those rows mean, so it fits only `sum`. |
| Transformers' peaks | On the gateway, 20% numbers groups, 6% adds up, and about 40% receives and decodes. Nodes take two to four times a plain scan's CPU, for 40 lots with their look-ups in the directory. | Keepers adding up by the join's key. `totals(..., by => ...)` does that, but this statement asks for plain sums. |
| Gaps | Two thirds is the read itself. | Only keepers could do better. |
| PostgreSQL's wire | 47% is the loop that copies known fields, whose tables of 390 KB for each column miss the cache. 21% prints values that they lack, and 11% is the socket. | Times could be found by their place in the series, and values printed without a table. |

## Not built

- **Several cores for one statement.** A statement's turn and its account of memory belong to one goroutine. Lots and feeders are the natural units, once those can be shared.
- **Prefixes of channels on the keepers.** A scan selects channels only by whole names.
- **Stretches by meter alone for `increases`,** whose moved meters cannot be read apart afterwards. Grouped by feeder too, they stream.
- **`meters` in the order of an attribute.** Grouping readings by one holds the meters' ids and that attribute whole.
- **Spilling a sort.** `DISTINCT ON` holds one row for each meter, since text does not sort as ids do.
