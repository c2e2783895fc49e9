# The gateway

## The problem

An Arrow answer has 16 times the bytes of its blocks. At the whole utility's load, nodes that sent it filled their links and cores, served a third of the queries, and failed 15% of the writes.

## Two ways

Either a process beside the readers makes the answers, or [nodes send blocks over HTTP](../experiments/blocks-over-http/blocks.patch) and each reader decodes them. We built both.
Figures are server CPU in ms a query: three rounds of 1 s of `meterlab ops`, on four busy cores, with the gateway's CPU counted.

| | a meter's hour | 90 days | a feeder's hour | MB that leave the cluster for 90 days |
|---|---|---|---|---|
| Arrow from nodes | 0.20 to 0.28 | 9.6 to 10.0 | 11.7 to 12.5 | 12.4 |
| Arrow from a gateway | 0.15 to 0.17 | 9.6 to 11.3 | 11.7 to 13.4 | 0.77 |
| The nodes' part of that | 0.03 to 0.05 | 1.4 to 2.7 | 1.1 to 1.5 | |
| Blocks from nodes, without following | 0.26 to 0.36 | 1.8 to 1.9 | 2.3 to 2.5 | 0.79 |
| The Go client | 0.09 to 0.11 | 0.9 to 1.1 | 1.1 to 1.2 | 0.77 |

Blocks leave their decoding to the reader, which took the Go client about 1.7 and 3.8 ms for the large answers. Even so they need only about 40 to 50% of the gateway's CPU in all.
But the nodes pay as much or more, since one relays what another keeps. Each language would need the block codecs and the rule for a meter on several feeders, and the stored format would become a public one. No standard tool could read it, and SQL needs the gateway anyway.

A gateway has a node's credentials, since it checks tokens itself and shares copies among them. Passing each token on would spare its machine that trust, but take a client and a set of copies for each.

## Sending without a copy

A piece that stalls is left with its writer, so that the query can end. Every piece used to be copied for that case. Now the encoder lends its buffer, and takes another only if one is kept.
An Arrow batch also leaves in one write with its metadata, and a whole answer of up to 64 KB needs no second goroutine. The three were measured together, in turns with the old code:

| ms | copying | lending | calculated floor |
|---|---|---|---|
| 90 days as Arrow | 8.2 to 8.8 | 5.5 to 7.3 | 5.2 |
| As CSV | 20 to 30 | 19 to 25 | 13 |
| As JSON | 35 to 43 | 32 to 35 | |
| A meter's hour as JSON | 0.25 to 0.27 | 0.23 to 0.25 | 0.115 |

The first version lent only the buffer for text, and Arrow's batches still took the copy: 13% of a profile. Of CSV, formatting now takes 45% and the kernel 31%.

**A meter's hour as JSON misses its aim** of 0.8 of VictoriaMetrics' CPU. That took 0.165 to 0.171 ms, nodes 0.238, and a gateway with its nodes 0.170 to 0.198. Our answer has 36 kB where the peer's has 7.
The profile is flat: system calls take a fifth, the query's parsing 3%, and its formatting 3%.

## The whole utility as Arrow

Sixteen gateways, each on a reader's machine of eight cores, with TLS on both sides (96ca10a, one run, void). Of 20,000 `daily` queries a second 94% were served, about half on time, and 74 writes were refused.
At 10,000, 99.5% were served and 95% on time; nearly all of the rest were on one machine, whose driver was itself late. **The target, all served and 99% on time, is missed.**

The reader's machine is the limit. It passes 2.6 GB/s through its loopback, and used 6.7 cores where the host throttles from about five. TLS and the socket are 45% of the gateway's 3.4 cores, and 55% of the reader's 2.7.
Compressing would cost about what it saves.

The benchmark's own reader had taken new memory for each batch, and reusing that halved its CPU for large answers.
Skipping the map of an Arrow batch's names while they ascend gained nothing that could be measured.

## Plain HTTP on loopback

A `daily` answer has 140,000 points on average, or 2.2 MB. Decoding them, one copy and the socket should cost about 0.65 ms (calculated). The gateways above took 2.7.
In a local profile, encrypting took 18%, four copies 15%, and the rest was flat. Two of those copies are for TLS. **The driver's checking is not the limit:** it took 2 to 3% of the driver, where decrypting took 21% and copies 15%.

So a gateway that listens on loopback now takes `--plain-http`. It is off by default, as a reader then gives its token to whatever holds the port.
Cells are ms of CPU a query, at 300 `daily` queries a second with 40,000 meters and five nodes with TLS. The three rounds ran in turn on a machine whose load changed, so compare within a column.

| | the gateway | the driver |
|---|---|---|
| 95adf3b3 | 1.02, 2.97, 2.59 | 0.85, 2.61, 2.15 |
| Now, with TLS | 1.28, 2.45, 3.20 | 1.04, 2.23, 2.56 |
| With `--plain-http` | 1.11, 1.81, 2.17 | 0.76, 1.28, 1.55 |

The flag saves the gateway 14 to 32%, and the driver 27 to 43%. The gateway's first two rows are the same work, so they show the noise. The driver also finds where a series ends by blocks now, which took that from 7% of its profile to under 4%.
Without TLS, the gateway spends 27% in writing to the socket, 18% on Arrow's batches, 15% on decoding and 6% on waking threads.

These gained nothing that could be measured:

- Batches of 16,384 or 8,192 rows, to stay within a core's cache. Their CPU was the same or more in three rounds.
- [Sending times that repeat a whole series as one LZ4 match](../experiments/columnar-libraries/repeated-series.patch). Few meters have both the same clock and no gap, so a feeder's hour fell only from 16.2 bytes a point to 15.9, and its five minutes from 17.3 to 14.7.

Building columns in the batch itself would save one copy, or 3% of the profile, and was not built.
