# Arrow and Parquet

One program is both the command line and the node, so every idle node pays for whatever the exports link. A node should idle
under 50 MB. All figures are from a shared 32-core AMD EPYC.

## Libraries

A program that links each library and does nothing (experiments/columnar-libraries):

| linked | binary, MB | resident, MB | of it private, MB | initialisers, ms |
|---|---|---|---|---|
| neither | 8.4 | 7.0 | 1.5 | 1.1 |
| arrow-go's IPC | 16.6 | 9.3 | 1.6 | 2.3 |
| parquet-go | 13.7 | 9.5 | 1.8 | 2.4 |
| **both of those** | 21.9 | 11.4 | 1.8 | 3.4 |
| arrow-go's IPC and its own Parquet | 41.9 | 16.7 | 2.3 | 4.4 |

We expected to have to write the Arrow framing by hand. But the pair costs 4.4 MB, nearly all of it pages of the binary that the
nodes of a machine share. Nodes holding the demo's data sat at 30 MB.

## Arrow's speed: the target is missed

The target is a third of the Go client's speed. The first measurements, for 90 days of one meter (`BenchmarkInterfaces`, load 20 to 33, so noisy):

| | bytes a point | ns a point |
|---|---|---|
| Go client, streaming | 0.7 | 3.1 to 6.0, mostly 3.3 |
| Go client, keeping the points | 0.7 | 6.6 to 11, mostly 7.5 |
| Arrow, 32-bit dictionary indexes, 32,768 rows a batch | 28 | 15 to 23 |
| the same bytes, ready made, from a bare HTTP server | 28 | 11.4 to 12.2 |
| 8,192 or 131,072 rows a batch | 28 | 21 to 24; 17 to 21 |
| sending one batch while filling the next | 28 | 20 to 22 |
| 8-bit indexes | 19 | 14 to 15 |
| zstd buffers, by the library | not measured | 290 |

That is about a fifth of the streaming client's speed, and two fifths of one that keeps its points. We guessed that encoding was
the cost; it is 2 ns. Moving 28 bytes a point over loopback is already slower than the target, so only fewer bytes can help, and
the two obvious ways break readers:

- With 8-bit indexes, pyarrow's `combine_chunks` fails once the batches together hold more than 127 names.
- Polars 1.44 refuses run-end encoding, which would need 16 bytes a point.

**Shared zeros.** A record batch's metadata gives each buffer's offset, and nothing makes the offsets differ. A column with one name in
the batch is all zeros, so such columns now point at one buffer: 20 bytes a point for a meter, and 24 for a feeder. The library still
writes every message, and we patch the offsets. pyarrow 25 (with full validation), pandas 3.0, Polars 1.44 and DuckDB 1.5 give the same
frames as before.

On a quiet machine, three alternating runs of `meterlab formats` gave 330 to 395 queries a second for a meter before, and 433 to 574 after. For
a feeder the gain was within the noise. That is 0.19 to 0.23 of the Go client's speed. Later, with a faster client on four shared cores, it was 0.13 to 0.21.

**What stands in the way.** System calls are 48% of the nodes' time, and copying into the batch 8%. On four shared cores, 20 ready-made bytes a point from a
bare HTTP server took 6.4 to 7.7 ns, where ours took 10 to 16 and the Go client 2.3 to 2.9. So the bytes alone use up the allowance. Every gain
in the client moves the target further off.

- Sending one batch while filling the next (experiments/columnar-libraries/overlapped-sending.patch) failed a second time: 100 to 139 queries a second, one at
  a time, against 116 to 164.
- [Sending each piece in one system call](text-in-and-out.md#packets) gave Arrow 19% over TLS, and nothing measurable on two busy cores without. On eight quiet cores a meter went from
  490 to 550 queries a second to 600 to 680, on two seeds; the host disturbed the third. Against the Go client, six rounds of both queries gave 0.11 to 0.17 before and 0.12 to 0.18 after.
- That arrangement cannot reach a third. The Go client decodes on the driver's 24 cores and costs the nodes 1.1 to 1.5 ms a query, so Arrow would have about 4 ms for what takes 10 to 17. Fetching and decoding
  alone are a quarter of that.
- Compressing only the index buffers would leave 16 bytes. It was not built: by proportion the bare server would still need over 5 ns, and
  every reader would need a codec that Arrow makes optional.
- Prefetching the next block in the client, where 4 to 7% of the time is misses on tier headers, moved that time and saved none:
  1,096 to 1,407 queries a second, against 1,270 to 1,431. Decoding is two thirds of the client's time, spread over unpacking (17%),
  summing (9%), floats (7%) and times (6%), all in vector loops already.

## Parquet

It costs about 200 ns a point, the largest part in zstd, and 90 days of one meter take 1.4 bytes a point. It runs only in the
command line, so it costs the nodes nothing.

DuckDB 1.5 found 0 of 1,030 NaNs, since it skips row groups by bounds that leave NaN out. Values now have no bounds, and it finds all.

It also cuts any time with a zone to microseconds. Writing times without a zone makes it exact, and we hoped that an Arrow schema in the footer would give
the others their zone back. Polars took it, but pyarrow 25 did not. A zoneless time invites errors of hours, so `time` stays and `time_ns` stands beside it.
