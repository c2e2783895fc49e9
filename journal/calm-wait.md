# The calm wait

**The problem.** On 16 servers a small query waited 24 ms where a round trip took 3, and the p99 of `daily` was over three times the bare network's.

**The result.** The protocol's share is now close to its floor: two round trips, or three for a meter with no guess. The targets of 1.5 times the bare network and half the CPU are **missed**.
On loopback nothing measurable was gained in the wait, and about 5% of the CPU. [Later runs](#on-16-servers) on 16 servers did better.

## Where the round trips went

`BenchmarkCalmWait` simulates seven machines with round trips of 2 to 4 ms, 3,000 queries and 200 writes a second. Cells are ms, as the range over seeds 1 to 3.
Each middle row undoes one change, and keeps the others. The cores are the simulator's prices, and no measurement.

| | a feeder's latest: p50 | p99 | a meter with no guess: p50 | p99 | cores |
|---|---|---|---|---|---|
| All undone | 8.6–8.9 | 12.6–13.1 | 17.0–17.8 | 22.4–23.5 | 0.41–0.43 |
| One round at a time in a range | 8.4–8.5 | 12.1–12.4 | 11.8–12.1 | 16.2–16.5 | 0.41–0.46 |
| Waves of checks up to 2 ms apart | 8.1–8.3 | 10.7–11.3 | 11.8–11.9 | 14.3–15.0 | 0.41–0.45 |
| Every read waits for every entry | 7.6–7.7 | 9.8–11.3 | 11.3–11.5 | 14.3–14.8 | 0.44–0.51 |
| No peek | 7.6–7.8 | 9.7–10.6 | 15.0–15.3 | 17.9–18.3 | 0.45–0.50 |
| **Now** | 7.6–7.8 | 9.9–10.5 | 11.3–11.4 | 13.9–14.9 | 0.45–0.49 |
| No waves at all, not chosen | 7.3–7.5 | 9.3–10.0 | 11.1–11.2 | 13.4–13.5 | 0.46–0.51 |

- **Rounds overlap.** A read used to wait out its range's last round before its own began. Four may now be out, and a later one's answers serve the earlier ones too.
- **Waves are 1 ms apart at most.** With none, nothing would bound a busy node's packets.
- **A read passes entries that have none of its points.** We had guessed that this was most of the wait. Here it is within the noise, as a range has an undecided entry only briefly.
  It stays for what it does beside [a slow disk](slow-disks.md) or a paused leader, where entries wait for hundreds of milliseconds.
- **A peek** reads the directory with no check, beside the checked scan, and so starts the meter's own scan a round trip sooner. It is a third call, so it is sent only where a trip takes 1 ms or more.

So the protocol explains about 9 ms of the 24, or 17 with no guess. The same servers took 14 ms at a quarter of the load, so the rest is probably waiting for cores.

**Why passing is safe.** The log that ends at a round's target has every entry that was committed when the read arrived. A keeper that holds the target's term at its index has that same log.
If the entries after some position only add points outside the selection, the answer is the same whether or not they commit. Any other kind of entry stops every read.
A digest may look beyond its window, so it goes by keys alone. A scan for those who settle debts passes nothing.

**Not built.** If the client asked the other seats itself, a query would take one round trip. But only a seat knows the fences, ranks and starts by which an answer counts.
Asking one other seat cannot be safe: the other three must be able to commit without those two.

## Real processes

An idle 32-core machine, loopback, no following, seed 1, three runs of 8 s in turn. The commits are d9c33efc and 48478cb2, and other changes lie between them too.

| `daily` | before: p50; p99, ms | cores | after | cores |
|---|---|---|---|---|
| Five nodes and the driver on 18 cores, a million meters, 6,000 a second | 1.9–2.2; 10.9–12.3 | 5.6–5.9 | 2.0–2.3; 10.3–11.8 | 5.2–5.6 |
| The bare network there, which decodes nothing | 0.5; 1.8–1.9 | | 0.6; 1.8–1.9 | |
| Twelve one-thread nodes on three cores, 200,000 meters, 2,000 a second | 4.3–14; 37–93 | 2.3–2.6 | 3.8–6.3; 42–52 | 2.3–2.4 |

Three of the last six runs were void, as the driver was 10 to 14 ms late. The median run of twelve nodes has a worse p99 after than before: 50 against 44.

A trace of one node showed two things that hold a thread for as long as that p99. A frame of thousands of short series took up to 10 ms, so a scan now gives way within its frames too.
**Its gain is not shown.** With one-thread nodes on a crowded machine, a meter's hour had a p99 of 29, 31 and 18 ms without it, and 21, 39 and 13 with it.
The other is the garbage collector, which ran for about 6 ms each second. A query meets several nodes, so that alone may set the p99. Collecting less often was not tried.

## CPU

At 4,000 small queries a second, reading the store is 8% of a node's CPU. The check's datagrams take 35%, taking in the call and asking 19%, and Go's scheduler 18%. No function has over 2% to itself outside the kernel.
These are five four-thread nodes on four cores of a busy machine, run in turn.

| ms of server CPU for a meter's hour | without | with |
|---|---|---|
| The scan runs on the goroutine that ends its check. Unsafe: a wait for the disk would hold up peers' messages | 0.349, 0.342 | 0.302, 0.287 |
| **The same as a coroutine,** which another goroutine takes over at the first wait, with its stack grown at once | 0.363, 0.354, 0.381 | 0.338, 0.326, 0.335 |
| The loop's alarm is never put off. We had guessed that moving a timer wakes a thread | 0.349, 0.342 | 0.349, 0.364 |

The first and the last are [kept as a patch](../experiments/small-reads/inline-and-lazy-alarm.patch), as `TRIAL=inline` and `TRIAL=lazy`.

Against VictoriaMetrics just after 1.151, at `GOGC=400`, in closed loops of 2 s on four busy cores that the driver shared:

| server CPU, ms | Meterline | the peer | target |
|---|---|---|---|
| 90 days, against the native export; seeds 1, 2 | 0.92, 0.93 | 1.26, 1.48 | a fifth: **missed** |
| A feeder's hour, likewise | 0.61, 0.53 | 3.62, 3.20 | a twelfth: **missed** |
| A meter's hour as JSON; two rounds | 0.28, 0.30 | 0.24, 0.19 | 0.8: **missed** |

Of the 90 days, half is the fixed cost of two checked scans on half-idle nodes. Sending is 13%, asking whether pages are in memory 9%, checksums 8% and a copy 4%.
So even free reading would not reach a fifth. A node still calls itself through a socket: in a large cluster it is seldom the keeper, and that was not tried.

## On 16 servers

At 20,000 `daily` queries a second with all writes and TLS, in seven calm periods of 10 s from three runs (64309f2, 38e630a5, 96ca10a), the median was 10 to 12 ms. The p99 was 41 to 52 ms, but 105 and 113 in the first run's first two.
The bare network's p99 was 30 to 50 ms, measured once. So the target of 1.5 is about met in settled periods. That of 3 for every kind is not sure: 90 days had 68 and 146 ms in the two that we looked at.

The servers used 24 to 28 cores, and **the target of 16 is missed.** The profile is flat. Scans with their TLS are 36%, the loop about 25%, Go's scheduler 10%, the log's writes 7% and the collector 4%.

| change | by itself, as a share of a node's profile |
|---|---|
| HTTP's socket calls are hidden from Go's scheduler, as the other connections' were | Its monitor thread had taken 8% for a meter's hour as JSON, and no longer shows. |
| A file remembers for a second which of its parts are in memory, unless it has lately lacked a page | Asking had taken 13% for 90 days, and 3 to 6% for `daily`. Cold files are asked about as before. |
| A piece of 32 to 36 KB is no longer copied to new memory | 2.4% for a meter's hour as JSON, which happens to have that size. |
| A small call for copies is answered on the thread that ends its check | Within the noise. |
| A meter's scan [prefers a keeper of its part of the directory](../experiments/small-reads/beside-the-directory.patch) | On five nodes, from 3% more packets to 26% fewer in three pairs of runs, and a worse p99 in each. Not kept. |

Five nodes on eight cores of an idle machine, in closed loops of 1 s, took turns on three seeds. Other work's changes lie between the commits too.

| server CPU, ms | 64309f2 | 35479676 |
|---|---|---|
| A meter's hour as JSON | 0.39 to 0.48 | 0.28 to 0.29 |
| The same through the Go client | 0.16 to 0.17 | 0.12 to 0.16 |
| 90 days, Go client | 1.26 to 1.51 | 0.89 to 1.07 |
| A feeder's hour, Go client | 0.79 to 1.09 | 0.66 to 0.94 |

The peer was not on that machine. On a busy one, in turns, the JSON hour took 1.5 to 1.6 times its CPU, so **the three targets against it are still missed.**

**The collector does not set the p99.** At 2,000 `daily` queries a second, that was 14 to 21 ms in six runs, and 13 to 20 in six beside them with `GOGC=1500` in nodes and driver. It saved 4 to 8% of the nodes' CPU.

## One scan by default?

No. [Turns](one-reading-one-value.md) do not change [the argument](skipping-the-directory.md#why-it-is-off). Unless ids are declared unique, two named feeders are not joined, so a moved meter's first write
does not need its old range today, and would have to. With unique ids it already does. But ranges can vouch only if they have kept records since the founding.

`--skip-directory` stays. Clusters have been founded with it, and their logs must replay, so much of its code could not go. It saves no round trip, since a guess is fetched beside the directory.
On five nodes it saves 8 and 14% of a small query's CPU (0.438 to 0.405 ms, and 0.405 to 0.350, at 4,000 a second). There the two scans mostly share a node and their packets.
In a large cluster they share nothing, so it should save nearly half, which has not been measured. It would not be built again for the gain on five nodes.
