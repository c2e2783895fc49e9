# Compressing answers

## The problem

The store holds a point in one byte, and HTTP sent it in 20 to 24 as Arrow, 50 as CSV and 100 as JSON. On 100 one-core machines, Arrow had a p99 of 678 ms at 500 `daily` queries a second.

A byte costs the gateway about 0.3 ns on loopback. On those machines a packet of 60 KB costs 100 µs at each end, which is 1.7 ns a byte, and on a 1 Gbit/s link it takes 8 ns.
So a compressor pays only if it spends less than that for each byte that it saves. Fetching and decoding a point takes 3 ns, which is the floor.

## What was tried

`go test -bench Write ./internal/dataio/export`, on generated power. The machine's load was 40 to 60, where everything takes up to twice as long, so compare within a sitting. Cells are bytes, then ns, a point.

| first sitting | a feeder's hour | its last five minutes | a meter's nine days |
|---|---|---|---|
| Arrow, plain | 24.1; 3.5 | 24.5; 10 | 21.7; 2.2 |
| then the library's LZ4 | 6.0; 69 | 5.1; 68 | 11.7; 36 |
| then the library's fastest gzip | 5.6; 115 | 4.0; 115 | 9.2; 74 |
| our LZ4, of whole numbers only | 6.9; 23 | 6.6; 25 | 11.0; 11 |
| CSV | 49; 22 | 49; 39 | 48; 17 |
| then the library's fastest gzip | 5.6; 151 | 6.6; 248 | 5.4; 138 |
| JSON | 102; 21 | 102; 33 | 101; 17 |
| then the library's fastest gzip | 6.2; 185 | 7.4; 276 | 6.0; 174 |

| later sittings, best of three | a feeder's hour | its last five minutes | a meter's nine days |
|---|---|---|---|
| Arrow, plain | 24.1; 1.8 | 24.5; 6.5 | 21.7; 2.7 |
| **names compressed, numbers not** | 16.2; 1.7 | 17.3; 7.0 | 16.0; 2.6 |
| **our LZ4** | 6.9; 16 | 6.5; 15 | 11.2; 15 |
| our LZ4 with no branches | 6.7; 24 | 6.7; 21 | 11.1; 18 |
| CSV; **with our gzip** | 49; 20 → 6.5; 76 | 49; 19 → 6.7; 58 | 48; 10 → 6.2; 46 |
| JSON; **with our gzip** | 102; 20 → 7.6; 89 | 102; 17 → 7.9; 75 | 101; 10 → 7.3; 60 |

## The choice

- **Names cost nothing to compress,** since the writer has them as runs and never spreads them out. A match is kept from touching its own output, which Go's LZ4 reader would copy a byte at a time.
- **Numbers cost 1 to 2.5 ns for each byte saved.** That loses on loopback, so a reader there gets them as they are. Elsewhere it is about even for the gateway on the slowest machines, and the network and the reader gain.
- **A meter's times cannot shrink.** In nanoseconds, four of their eight bytes change each time, and an LZ4 match costs three. Only another schema would help, and would break readers.
- **gzip looks only at the line before,** with one fixed Huffman code. It takes a third to a half of the library's time, for a fifth more bytes. It costs 0.5 to 1.3 ns a byte saved, and is used whenever a client asks.
- Arrow's messages are now built directly. The library still writes the schema, once, and reads everything back in the tests. pyarrow 25, Polars 1.44, DuckDB 1.5, pandas 3.0 and curl read every form in `TestUsersProgramsReadEveryForm`.

## What failed

We took the LZ4 loop to be bound by wrong guesses at branches, since a reading repeats or not by chance, and wrote it twice without them. Both were slower: the second
(experiments/columnar-libraries/lz4-without-branches.patch, on 6924efc) needs about 100 instructions a number. We then blamed the host's guard against speculative store bypass, and did not show it.

Our first gzip was no faster than the library's, because its bit writer was a struct too large for registers.

## What stands in the way

Arrow at a third of the Go client's speed on one machine is out of reach. The client takes 1 byte a point from the nodes and decodes it on its own cores. Arrow needs the nodes to decode, and then either to send 16 bytes,
at about 5 ns, or to spend more than that on sending fewer. A vector compressor might get under 2 ns a number, and was not built.
