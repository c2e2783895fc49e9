# Answers that are not whole

An answer streams, so a gap or a failure may be found after the status line has gone. Nobody may take either for a whole
answer, and most users are `pandas.read_csv(url)` or `curl > file`.

## Partial answers over HTTP

| option | why not |
|---|---|
| A trailer | Most clients ignore it, and it is not in the saved file. |
| Only a mark at the end of the body | The status says 200, and a program that stops early or skips comments never sees it. |
| 206 for every `partial=true` | A mark that is always there says nothing. |
| Break the connection at the end | Arrow and JSON readers then give up the rows that the user asked to keep. |
| Spool to disk first | An answer has no size limit, so a reader could fill a node's disk. |
| **Read the answer first, then send it** | Chosen. |

These were argued, not built. What made reading first cheap is that the client decodes a point in about 3 ns, while sending
it costs 15 to 70. Up to a million points, which covers both headline queries, are kept and replayed. A larger answer is asked
for again, and strictly if the first pass was whole, so a gap that opens in between breaks the connection. If the gap closes
in between, a whole answer goes out as 206, which errs on the safe side. The price is that a large partial answer waits twice
for the missing range.

The gaps are in the body too, as rows, because headers do not survive in a file. In CSV their words sit in the time and value
columns on purpose, so that neither column parses as its type.

## Failed answers

A broken connection is enough for an HTTP/1.1 client. It is not enough for `meterline query > file`, nor behind a proxy that
speaks HTTP/1.0. CSV cut at a line end is valid, and so is an Arrow stream cut between batches, since its end marker is
optional. So each writer spoils its ending. On an interrupted export, pandas 3.0, Polars 1.44 and DuckDB 1.5 all refused the
CSV, and pyarrow 25 and Polars refused the Arrow stream.

Python's `csv` module took the unclosed quote as a last, short row. It refuses a cell over 131,072 characters, so the cell is now padded
to that. A program that raises `field_size_limit` still gets a row of one cell.

### A node that dies cannot spoil anything

Through Debian's nginx 1.22 at its defaults, killing the node gave pandas 23,705 of 1,400,000 rows, with a 200 and no error.

| option | |
|---|---|
| Refuse CSV and Arrow over HTTP/1.0 | Safe, but every query through a default nginx stops working. |
| `SO_LINGER` 0, so that a close is a reset | Keeps streaming. But any relay in between may turn a reset into a plain close, and TLS says goodbye first. |
| Count in a first pass, then send | Twice the work, and a window that is being written changes its length. |
| **Gather up to 64 MiB and send its length; refuse more** | Chosen. The same kill now gives `IncompleteRead`, for CSV and Arrow. |

Only the last was built. JSON still streams, as no cut of it is valid.

## Stalled readers

We first budgeted 1.5 MB a query. Then 100 readers that stopped reading took a node from 44 MB to 592 MB: the client had read
about 6 MB ahead for each. The budget is now 8 MB. With a flat 30 s deadline, 256 such readers could also hold every place for
30 s, so beyond 64 queries in flight the deadline drops to 3 s.

With those 100 readers and 40 senders of 400,000-line writes, the gateway took 149 large writes and refused 883 (median 18 ms),
and all 336 small requests beside them succeeded within 0.17 s. Resident memory peaked at 2.5 GB, about twice the live heap.
The machine was shared.
