# The block format

## The problem

Keepers send stored blocks and the client decodes them, so decoding is most of a query's wait. Each point is also encoded several
times on three keepers. Blocks must be lossless for any float64, and real readings are untidy: gaps, jitter, float32 values and
float noise. [The format](../docs/internals/formats/block.md) is the result. The choice of integer coder has
[its own entry](bit-packing-or-entropy-coding.md).

All times here are from a shared Zen 5 virtual machine under load. The same benchmark swung by a factor of two within seconds,
so versions were run alternately, and both the best and the median are given.

## Against VictoriaMetrics

We ran its 1.151 codec (`lib/encoding`, `lib/decimal`) on the same points, in its blocks of 8,192 with full precision. Its figure
leaves out its block headers; ours includes ours, in blocks of 4,096. Neither counts keys or an index. The program that did this
imports the peer's code, so it is not in the repository.

| bytes a point | VictoriaMetrics | Meterline | values that it gave back changed |
|---|---|---|---|
| generated power, exact grid, no gaps | 0.736 | 0.729 | none |
| with gaps | 0.750 | 0.736 | none |
| 15% a second off | 0.959 | 0.838 | none |
| millisecond arrival times | 2.401 | 1.909 | none |
| through float32 | 1.971 | 0.734 | 99% |
| through float arithmetic | 0.750 | 0.736 | 14% |
| the default mix | 1.052 | 0.904 | 4% |
| generated voltage | 0.434 | 0.391 | none |
| generated register | **0.153** | 0.243 | none |
| UK-DALE | 0.834 | 0.824 | none |
| REFIT | 1.009 | 0.938 | none |
| Ausgrid use | 1.278 | 1.247 | 25% |
| Ausgrid solar | **0.501** | 0.759 | 12% |

The lead on clean power is 1%, so shorter blocks or a heavy index would lose it. Registers and solar output are real losses.

## Decisions

**Name the cause of float noise.** Head-ends that use float32, or multiply by 0.001, give values that are exact functions of a
decimal. The form byte names the function, so those fleets cost no more than clean ones. Any other miss, from a last bit to a NaN,
is a patch added to the bit pattern. The encoder checks every value against what the decoder will compute, so a bad guess costs
bytes and never a value.

**Do not divide.** The format defines a value by division. The vector loops use a 106-bit reciprocal and a fused multiply-add,
which rounds the same way for the digits and exponents allowed. The argument is in `kernel/decimal.go`, and a test compares the two.

**Jitter is an offset.** One late stamp spoils two differences but only one offset from the grid. Clocks that drift are the other
way round, so the encoder looks at whether eight differences' errors cancel or add up.

**A summary is stored only where it is cheap**: about 8 bytes, from 512 points up. Hourly buckets cut through long blocks anyway,
so `Summarize` works on the integers. It still has to unpack them, and is no faster than decoding alone: 0.61 / 1.05 ms for 90 days
of the default mix. So files [store hourly summaries](summaries.md#stored-hours) beside their old blocks.

## Making it faster

Decoding ns a point, generated power on a grid with gaps, in full blocks:

| version | best | median |
|---|---|---|
| every list spread out and summed (one run) | 1.16 | |
| times written as even runs between gaps | 0.56 | 1.03 |
| four vectors interleaved in each loop | 0.54 | 0.98 |
| sums made in place | 0.56 | 0.95 |
| the planner charges half a bit for each escape, not an eighth; 0.5% more bytes | 0.50 | 0.76 to 1.02 |

The last three steps are each about the size of the noise. So 90 days decode in 0.39 / 0.59 ms on a grid in the final run, and in
0.51 / 0.92 ms for the default mix. The aim of well under 0.7 ms is met at best, and missed at the median under load. Decoding into
two 6 MB slices instead of a reused buffer takes 1.2 / 1.8 ms, which is why the client streams.

Planning tiers was about a third of encoding a 30-point block. Lists under 64 codes now get a simple two-tier search. Those
blocks went from 63 to 26 ns a point and, against expectation, shrank from 1.52 to 1.45 bytes; the rule for centring codes changed in the same step.

## What failed

**Split lists** (`experiments/splitlists`). Readings are calm at some times and busy at others, so groups of 16 were sorted into two
classes with tiers of their own. Power shrank from 0.732 to 0.705 bytes, UK-DALE from 0.827 to 0.798, and solar from 0.760 to 0.640.
Decoding slowed from 0.56 / 0.84 to 0.67 / 1.05 ns. We kept the speed. Return to this if bytes come to matter more.

**One loop from codes to floats**, in the same experiment, was meant to win that time back by saving two passes over memory. It
did not: 0.76 / 1.11 against 0.72 / 1.05. We had guessed that the cache was the limit, and it seems to be the vector units.

## Not tried

Sixteen-bit lanes would halve the unpacking and summing of most power blocks. There are no NEON loops, so arm64 uses plain Go, which is about
ten times slower than AVX-512 on this machine. Encoding has no AVX2 loops.
