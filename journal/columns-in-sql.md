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

Then the keepers' own loops were shortened. These are the nodes' seconds for a bill of 8,000 meters, each from one profile of six to nine runs.

| change | the part that it touches | nodes in all |
|---|---|---|
| Before | | 2.2 |
| A band's rows are added in one loop, and rows are written in place | 0.53 to 0.14 | |
| Loads that already ascend are not sorted | 0.10 to 0.02 | 1.6 with the one above |
| Buckets that have a reading at each end are booked with no search or division | 0.39 to 0.06 | 1.3 with the next |
| Loads are filled in place, and whole coverage takes no division | 0.14 to 0.11 | |

Over three runs of the script each, the bill went from 2.2 to 2.3 times DuckDB's CPU to 1.4 to 1.5. Booking straight into bands was expected to be needed. It could now save at most another 0.3 s, and would fit only `sum`.

## PostgreSQL's wire

The gateway's CPU for 12 million rows, against that for CSV from `/v1/points`. Loads repeat their values, and registers do not. Each figure is a median of three or five on a busy machine, where CSV itself varied by a fifth.

| | loads | registers | `COPY` as CSV |
|---|---|---|---|
| Before | 1.7 | 1.9 | 9 to 12 |
| `COPY` shares the loop of other rows; times have consecutive places among the known fields; constants are one store | 1.4 | 1.8 | 1.3 to 1.7 |
| And writes of 240 KiB in place of 60 | 1.0 to 1.1 | 1.3 to 1.7 | 0.9 to 1.7 |

The misses of the cache had been blamed. In fact 45% was the socket, and waking the two goroutines that each write takes. Ending a write with each batch lost much of the gain, so writes span batches.

## Parquet

Two million rows of the jobs' shape, through the library's column writers, in one run each on a starved machine. Only the ratios mean anything.

| | CPU | bytes a row |
|---|---|---|
| Plain columns | 1 | 3.56 |
| Times as differences | 0.92 | 3.06 |
| And a dictionary for text | 0.88 | 3.05 |
| And zstd's fastest level | 0.52 | 3.30 |

## Where the misses go

[The manual's figures](figures-before-version-6.md#a-utilitys-month) are from an idle machine. These are of commit 805fd28a and 8,000 meters, with five nodes and the gateway on three cores of a busy one.
The jobs ran three times, and each answer matched DuckDB's. `experiments/sql/targets.py` gave the rest, once.

| measure | result | target | profile of a miss |
|---|---|---|---|
| Meters' maxima; their peaks with times, against DuckDB | 0.38 to 0.54; 0.49 to 0.52 | 0.5 | At the target, within the noise. |
| Energy | **1.6 to 1.7** | 0.5 | About two fifths is [the search](#the-search-around-the-window). The rest is three passes over the blocks: two that look for outages and exchanges, and the read. On the nodes, 45% walks pages and checks their sums, and 14% decodes and judges readings. DuckDB subtracts two numbers. |
| Bill | **1.4 to 1.5** | 0.5 | The same, and a quarter of the nodes' time to book hours and add them up. |
| Transformers' peaks | **0.73 to 0.77** | 0.5 | In an earlier profile of the gateway, 20% numbers groups, 6% adds up, and 40% receives and decodes. Keepers could add up by the join's key, as they do for `totals(..., by => ...)`. |
| Gaps | **0.82 to 0.87** | 0.5 | Two thirds was the read itself, so only keepers could do better. |
| Millions of rows a second of CPU: a filter; a group by band and size; `stddev` | **26**; **21**; 41 | 30 | The nodes' scan is three tenths of the first two. The gateway alone does 37 and 29. |
| Raw rows over PostgreSQL's wire against CSV, with the nodes' CPU: loads; registers | 0.94; **1.52** | 1.5 | A row has 1.5 times the bytes. A value that is not known is printed through three calls, and then stored in vain. |
| One transformer's day, by a join | 15.5 ms of CPU, and 10.6 in all | 20 ms | |
| The bill's bytes against its blocks' | **6.0%** | 2% | Three quarters is the search. |
| A small query's p99 beside one bill after another | **3.1** times its usual 9 ms | 2 | Not profiled. The bills kept two of the three cores busy, which the callers shared. |

With 2,000 meters loaded in time order, and a minute's rest, three noisier runs gave 0.4 to 1.0 for maxima, 1.7 to 2.6 for energy and 1.6 for the bill. Transformers' peaks were 0.6 to 0.8, meters' peaks 0.5 to 1.0, and gaps 0.5 to 0.9. Every answer matched.

The month as Parquet was not timed again. No job was timed at ten times the meters. `TestStreamingJobsHoldNoMoreForMoreMeters` holds their memory.
[TSBS was not run](attributes.md#ignored-tags).

### The search around the window

The script's readings begin and end exactly at the window's bounds. So every register looks as if it had too few readings in the margins, and its neighbours are sought: a look-up in the directory and seven scans, for each 8,192.
A fleet that has been reporting before and after has no such search. For 27 days within the same data, energy takes 0.86 s and not 1.59, the bill's bands 0.94 s and not 1.73, and their bytes are 1.4% of the month's blocks'.

Looking beyond the margins first, and dropping the registers that have nothing there, was tried. It took energy to 1.2 times DuckDB, and the bill to 1.2, in two runs.
It was not kept: it helps only a fleet's first month, and gives up to four more scans to every register that really is read seldom.

## The catalogue

The columns of `meters` are whatever attributes have been loaded. So `pg_attribute`, `information_schema.columns` and `relnatts` ask the cluster for their names, once each time that a statement runs.
Reading them as it is prepared would have left a driver's cached look-up stale for good. The price is that those look-ups, one of which ADBC makes as it connects, fail while the range with the names is down. Listing the tables does not.

## Not built

- **Several cores for one statement.** It would shorten waits and save no CPU. A statement's turn and its account of memory belong to one goroutine. Lots and feeders are the natural units, once those can be shared.
- **Prefixes of channels on the keepers.** A scan selects channels only by whole names.
- **Stretches by meter alone for `increases`,** whose moved meters cannot be read apart afterwards. Grouped by feeder too, they stream.
- **`meters` in the order of an attribute.** Grouping readings by one holds the meters' ids and that attribute whole.
- **Spilling a sort.** `DISTINCT ON` holds one row for each meter, since text does not sort as ids do.
