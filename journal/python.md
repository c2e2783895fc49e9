# The Python package

## The problem

Most analysts write Python, and Arrow over a socket costs 16 bytes a point on each side of it. A gateway and its reader took 5.9 ms of CPU for a `daily` query, of which 90 days took 24 ms. The aim was 0.4 of that.
The floor is what the Go client needs anyway, and one write of each point into memory that Arrow can keep.

## Options

| | chosen | not chosen |
|---|---|---|
| The client | The Go client as a shared library, so that there is one. The server stays free of cgo. | A second client in Python or C would have to follow every change of the protocol and the blocks. |
| The memory | pyarrow lends each batch's buffers, and Go fills them. No Go code need run to free them, so tables outlive a fork. | An Arrow stream in memory would copy each point three more times. Memory from Go would need a call into a runtime that a fork has stopped. |
| Waiting | A goroutine fills the batch, and Python waits 50 ms at a time. | Arrow's C stream would block in Go, where Ctrl-C goes unseen. |
| After a fork | The child loads a copy of the library, which starts a runtime of its own. | A helper process would bring the socket back. |
| Reading twice | Each reading runs the query again. | DuckDB opens a stream more than once, and a spent one would look like an empty answer. |
| The wheel | A build backend of 60 lines. | setuptools would be downloaded only to run `go build` and zip the result. |

A Python generator that has raised then says that it has ended, which would turn a failed answer into a whole one. So a stream is a class that keeps its failure.

## Figures

`experiments/python/compare.py`, three runs on six idle cores of an AMD EPYC machine, one query at a time, with no TLS and no copies. Both ways gave equal times and values. Cells are ms of CPU a query, without the nodes'.

| | gateway and pyarrow | the package |
|---|---|---|
| A meter's hour | 1.1 to 1.4 | 0.9 to 1.0 |
| Its day | 1.5 to 1.8 | 1.0 to 1.3 |
| Its 90 days | 23.6 to 25.4 | 5.7 to 6.7 |
| A feeder's five minutes | 6.0 to 6.3 | 4.4 to 5.6 |
| Its hour | 13.8 to 15.7 | 6.2 to 6.8 |
| **Weighted as `daily`** | **5.9 to 6.1** | **2.8 to 3.1** |

That is 0.47 to 0.50, so **the aim is missed.** Long answers take a quarter, but short ones gain little, as they have few bytes to save. A later run on busy cores had 0.46.

The floor is about 0.25: the Go client's 1.1 ms, and 0.4 to write the mean answer's 3 MB. `perf` on the reading process shows where short answers spend the rest.

| % of the CPU | a meter's hour | a feeder's five minutes |
|---|---|---|
| The Go library | 36 | 59 |
| The kernel, of which about two thirds is switching and waking threads | 31 | 18 |
| Python and ctypes | 22 | 14 |
| pyarrow and the allocator | 10 | 8 |

Filling a batch on Python's own thread would spare some of the waking, but Ctrl-C would go unseen. Building the batch in C would spare much of Python's share, but needs a compiler for each version of Python.
Each could give a tenth of `daily` at most, and neither was built. A rate of 20,000 a second would take about 60 cores of readers, and has not been tried.
