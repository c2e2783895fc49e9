# The job and the target

## The job

A utility has 40 million meters on about 27,000 feeders, each reporting every 10 s. Analysts ask for "meter 8812, last
90 days" and "feeder 14, 2am to 3am", 20,000 times a second and ten times that in an outage, while machines come and go.

The number we judge ourselves by is **the p99 wait of each kind of query**, from its scheduled send to its last point
decoded, with errors as endless waits, and with calm, burst and failure judged apart. Second is points returned for a
second of server CPU. One figure over all kinds would not do: 60% of `daily` is small meter queries, which would hide the big ones.

The two headline queries return about 780,000 and 500,000 points. At a byte a point that is under a megabyte, so we expected
moving and decoding points to be the cost, and routing not to be. The peer to beat is one-node VictoriaMetrics through its
native export, which also sends stored blocks, and which neither replicates nor syncs.

## First measurements

All on one 32-core AMD EPYC machine that was shared with other work (load average 6 to 28), one run each. They show
where to look, and are not figures to quote.

Twelve nodes, 200,000 meters live, 90 days for 200 of them, `daily` at 200 a second, `--split-bytes 4MiB`, at about commit f352f6c:

| fault | ranges | p50 / p99 ms, calm: 90 days | past hour | worst p99 of a query kind in the fault | of writes | errors | wrong | read back |
|---|---|---|---|---|---|---|---|---|
| two busiest killed for 12 s | 119 | 3.6 / 7.7 | 2.2 / 8.9 | 26 | 32 | 0 | 0 | 236 million |
| all killed and restarted | 137 | 5.6 / 19.6 | 3.4 / 17.2 | 779 | 1,159 | 0 | 0 | 236 million |

Points took 1.17 and 1.16 bytes a copy. With scattered collectors, another seed and a load average of 30, killing two also
gave no error and no wrong answer, but p99s of 90 ms for queries and 240 ms for writes.

Server CPU in ms a query at commit 827206c, by `--saturate --duration 4s --warmup 1s --workers 4 --meters 50000 --long-meters 50 --settle 10s`.
Four workers did not fill either store, so idle cost weighs more than it would at true saturation. The peer had `GOMAXPROCS=4`, as did its driver.

| | meter, hour | meter, day | meter, 90 days | feeder, 5 min | feeder, past hour | M points written a CPU-s | bytes a point |
|---|---|---|---|---|---|---|---|
| Meterline, five nodes | 1.62 | 1.91 | 3.16 | 2.14 | 2.13 | 0.14 | 1.20 |
| VictoriaMetrics 1.150.0, native | 0.29 | 0.38 | 5.92 | 14.9 | 16.0 | 0.40 | 1.24 |

So the expectation was half wrong. A query of 360 points cost half as much as one of 772,000: in this first version a
fixed cost for each request, spread evenly over all five nodes, outweighs the points.

## Decisions in the benchmark

**Readings are a pure function.** Keeping what was written would take 64 MB a second at full load, and a random walk
cannot be entered in the middle. The hard part was the energy register, a sum over all earlier time. Each appliance's
*total* running time at the end of each cycle is drawn at random, and a run's length is the difference of two totals, so the sum
is one look-up. The price is about 115 ns for a lone reading, against 11 ns in a run, since the house is rebuilt from its
seed each time; we had aimed at tens. A cheaper hash took it from 144 ns. Caching houses would take gigabytes, to save half a core.

The first generator flattered the codec: its steps had an entropy of 0.64 bytes, where real houses have 0.66 to 0.81, and one house had
a median step of 1 W. The test of step statistics caught that. The noise is still white, and every house has the same four
appliances, so a codec that models more than single steps should be tried on real files too.

**The checksum is inside the timed part, so it had to be nearly free.** Answers stream through reused buffers, and must be
touched before the clock stops.

| option | ns a point | verdict |
|---|---|---|
| keep a copy, check later | not built | 12 MB for each 90-day answer in flight |
| time the checksum and subtract it | not built | the network works meanwhile, so this would flatter the store |
| 128-bit multiply, unrolled Go | 0.96 | 0.74 ms on 90 days, about as much as decoding them |
| 32-bit multiply, AVX2 | 0.23 to 0.32 | chosen; its plain twin takes 1.8 |

**Checksums add up.** The expected checksum of 90 days is then two hourly running totals and two edges: 5 µs, where generating the points
would take 8 ms. A feeder's past hour is cached whole. A feeder's last five minutes is not cached: late and in-flight
readings differ from meter to meter, so every meter must be visited anyway. It takes 1 ms, and is the only check that can be sampled.

**Failed batches are not sent again.** A real collector would retry, but a retry would paper over a store that
called a write refused and then saved it.

**Lateness alone does not show an overloaded driver.** In a burst against the peer, the driver had filled its four cores and
queries were timing out after 10 s, yet requests left only 10.3 ms late at p99, barely over the limit. The run is now also void if the
driver uses more than 90% of its cores.

**A shard owns whole feeders.** Only a reading's writer knows when it was acknowledged. Letting any driver ask anything
would spread hot keys evenly, but could not have told a lost write from a slow one.
