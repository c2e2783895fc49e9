# Bit-packing or entropy coding

## The problem

Two targets pull apart. A meter's 90 days, 777,600 points, should decode in well under 0.7 ms, which is 0.9 ns a point. And a
point should take no more bytes than in VictoriaMetrics, which runs zstd over differences. Bit-packing is known for the first and
entropy coding for the second. Steps in power are mostly a few watts and now and then two thousand, so one width for a group wastes much.

## What was tried

`experiments/codecs` runs five coders on the same differences. All end with times and floats in memory, through the same vector
loops, and all are charged about the same header. Times and float noise are left out.

- **Bit-packed**: a width for each 16 codes. Plain Go.
- **rANS**: our own, static, two states, four bins to an octave. Plain Go.
- **Huffman** and **zstd**: klauspost/compress, with its assembly, over varints.
- **Tiers**: bit-packing in layers. The first holds *w* bits of every code. Its top 2^*k* values are escapes, which keep *k* low
  bits and leave the rest to the next layer. That family of prefix codes includes Rice and exponential Golomb codes and patched
  frames of reference. Each layer has one width, so it unpacks with a shuffle, a compare and an expand for 16 codes.

Bytes / decoding ns, a point, in blocks of 4,096. Each time is the median of 21 alternating rounds on a shared, busy Zen 5 virtual
machine. Compare along a row only: the machine's speed changed by half between rows. Entropy is that of each block's
histogram, given for free.

| series | entropy | tiers | bit-packed | rANS | Huffman | zstd |
|---|---|---|---|---|---|---|
| generated power | 0.677 | 0.731 / 0.90 | 0.967 / 1.96 | 0.711 / 5.3 | 0.740 / 4.6 | 0.744 / 5.3 |
| generated voltage | 0.353 | 0.383 / 0.99 | 0.451 / 1.96 | 0.366 / 5.3 | 0.369 / 2.8 | 0.414 / 4.3 |
| generated register | 0.192 | 0.252 / 0.96 | 0.416 / 1.96 | 0.216 / 5.3 | 0.223 / 3.1 | 0.179 / 3.9 |
| UK-DALE | 0.593 | 0.655 / 0.58 | 0.724 / 1.27 | 0.634 / 3.7 | 0.655 / 3.5 | 0.666 / 4.1 |
| REFIT | 0.428 | 0.460 / 1.36 | 0.745 / 2.01 | 0.456 / 5.2 | 0.472 / 3.8 | 0.518 / 5.6 |
| Ausgrid use | 1.049 | 1.106 / 0.98 | 1.213 / 1.96 | 1.098 / 5.6 | 1.225 / 7.3 | 1.229 / 6.9 |
| Ausgrid solar | 0.453 | 0.675 / 1.05 | 0.934 / 2.00 | 0.560 / 5.3 | 0.540 / 4.3 | 0.488 / 5.0 |
| power, blocks of 360 | 0.624 | 0.786 / 2.44 | 0.996 / 2.27 | 0.831 / 10.7 | 0.869 / 15.8 | 0.886 / 17.3 |
| UK-DALE, blocks of 360 | 0.521 | 0.678 / 1.01 | 0.761 / 1.36 | 0.711 / 6.9 | 0.743 / 10.1 | 0.777 / 11.5 |

Encoding generated power took 4.0, 5.6, 13, 9.8 and 21 ns a point, in the same order.

    METERLINE_TEST_DATA=folder go run ./experiments/codecs [-points 360]

## The choice

Tiers. On household power they are 1 to 3% larger than rANS and decode four to six times as fast. In short blocks they are smaller
too, since a tier's header is two or three bytes where the entropy coders store and build a table.

The speeds flatter tiers, as only they got vector code for the coder itself. Vector bit-packing would probably be the fastest of
all, but it is 32% larger on generated power and misses the size target. Vector rANS was not built: 32 lanes need 128 bytes of
state, which is nearly half of an hour's block.

## Where tiers lose

A prefix code spends a whole bit on each code, and sees no patterns. zstd is 28% smaller on solar output, which is zero all night,
and 29% smaller on the generated register, which has no noise and so repeats. Sparse lists help only when three codes in four are zero.

On short blocks the fixed costs rule: at 360 points, tiers decode about as fast as plain Go bit-packing and take twice as long to encode.
