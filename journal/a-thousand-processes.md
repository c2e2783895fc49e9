# A thousand processes

Until this, no cluster had had more than 100 real nodes. `meterlab scale` starts one, loads
3 MiB of noise a node, and reads every point back while the ranges still move. Then it waits
for rest, measures the idle nodes, asks 100 random nodes for status, makes 1,000 cold
searches, and reads everything again.

    meterlab scale --nodes 100,1000 --dir /dev/shm/scale --patience 120s --linger 100s

## Results

Measured on a quiet 32-core virtual machine, one run a column, with the data in memory-backed
files. The columns were run apart, at d2ce7dd (1,000) and 7e30e46 (100), both with
`GOMAXPROCS=1` and `--heartbeat 1s`, which is what the command above gives both sizes there.
Brackets hold the maximum.

| nodes | 100 | 1,000 | target |
|---|---|---|---|
| seconds until ready | 1.7 | 6.0 | 120 |
| points, all read back right twice | 15 million | 150 million | |
| ranges, height | 294, 4 | 3,309, 5 | |
| heaviest node's bytes over the mean | 1.17 | 1.21 | 1.3 |
| idle: resident MB | 28.9 (41.1) | 33.2 (**67.4**) | 50 |
| idle: messages sent a second | 34.8 (43.9) | 39.0 (54.5) | at most double |
| idle: partners | 26.5 (32) | 29.9 (41) | |
| idle: connections, in and out | 70.6 (121) | 85.0 (210) | at most double |
| idle: CPU, ms a second | 15.0 (18.9) | 18.5 (24.3) | at most double |
| status, ms | 0.9 (2.1) | 1.2 (5.6) | 1,000 |
| status exactly right | 100 of 100 | 100 of 100 | |
| cold search: hops, mean / p99 | 2.5 / 3 | 2.8 / 3 | |

`meterline up --nodes 1000`, on the disk, was ready in 13 s, stopped in about 1 s, and reopened
in 8 s with its data. Six seconds after it was ready, status counted 992 nodes. Twelve seconds
after two founders were killed it counted the right 998, and a query was answered.

## What broke

**A tenth of the nodes never got a seat.** Over two minutes after the load, 98 of 1,000 were
empty, gaining about one a second, and the heaviest node held 1.39 times the mean. A seatless
machine has no partners, so leaders learn of it only from the tree. Each reply drew its sample of light
machines by chance, half from further up, which thins out any one machine at every step down.
Its own offers help little: the balancer discounts every stranger by the cluster's size, to
about one look in twenty here.

| sample in each reply | outcome |
|---|---|
| Four by chance | 46 of 200 simulated machines know of a joiner. 902 of 1,000 real nodes are seated. |
| One of the four is the lightest | 71 of 119 simulated machines favour the same one, which fails the test against herds. Dropped. |
| Four by chance, and one with no seat | 127 of 200 know. All 1,000 are seated 127 s after the start, and bytes are within 1.3 by then. |

**Heartbeats filled the machine.** At the default 200 ms, 1,000 nodes took 31 of the 32 cores
before the load was in, and one or two ranges were unavailable in each sample. That run was cut off
at 135 s. At 1 s no sample showed an unavailable range, and the idle cluster takes 18.5 cores. So above
100 nodes a local cluster slows the heartbeat by 32 ms for each node on a core. The price is that a frozen
node is noticed after 5 s, not 1 s. Real machines keep the default.

**Waking up costs more than the work.** These are the mean CPU of nearly empty nodes, in ms a second, from
16-node clusters run side by side on a busy shared machine.

| | two threads | one thread |
|---|---|---|
| each poller on its own timer | 15.4 | 12.3 |
| pollers on the tick's grid | 14.2 | **11.7** |
| the same, with a 100 ms tick | 11.4 | 9.6 |

The longer tick was left out, since elections and the status wave are timed in ticks.

**One disk cannot be a thousand.** With the data on the machine's one virtual disk, up to 945
threads waited for it at once, and 84% of the load was in after 120 s, when the run gave up.
In memory-backed files the load takes 31 to 39 s. This is not fixed, and these runs say nothing of disks.

## Wrong guesses

We expected trouble from 995 nodes greeting five seeds, from 4 GB of ballast files, and from
the limit on threads. The start took 6 to 13 s, and a node has 8 threads.

## Still open

- **The five founders stay at 57 to 68 MB**; the next largest node had 45 MB. The largest had 28 MB of heap
  spans in use for about 9 MB of sampled live objects. We suspect fragmentation from taking the first of the load.
- **Neither size came to rest** within 120 s, where rest is at most 1% of the nodes changing seats in 10 s.
  Bytes are even long before, but small moves go on: 3% of 1,000 nodes and 6% of 100 in the last window
  before the measurement. The idle figures include those moves, and the connections that they leave open.
  The model traced them to [ties without a margin](placement.md#partners). That is mended there, and has not been measured again on processes.
- An offer reaches only one leader, so it should not be discounted like a stranger that all can see.
