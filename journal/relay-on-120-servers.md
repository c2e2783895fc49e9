# The relay on 120 servers

## The questions, written before the run

One machine's 120 processes share eight cores, pay nothing for a packet, and carry a sixteenth of the points. The model only assumes those prices, and has no splits or moves.
120 one-core servers are the least that keep couriers through deaths. Good hosts hide the collapse, so a tenth of them are slowed.

1. With 4.8 million new meters at once, does [the relay](relay.md) give up no batch, and when is the backlog gone? What does the code before it do on the same machines?
2. What is a calm batch's p99?
3. Beside `daily` queries, through deaths, a pause of 30 s, a lost zone and the burst: is every answer right, what is late, and where does the time go?

## Method

The servers are one-core AMD EPYC virtual machines, with TLS, fsync, five zones and default settings. Three drivers have eight cores each. A round trip is 2 ms, through a tunnel on the machines' own cores.
[Machines' time](where-the-time-goes.md#method) is the percentage computing, sending, on disk, withheld and idle. Each run is one run, on a fresh store.

**The cold start** has 96 batches a second of 5,000 lines for 70 s, from 4.8 million new meters on 3,200 feeders. A batch goes to any node, and is sent again each second for 60 s.
Every tenth server is stopped for up to 0.5 s at a time, two fifths of the time. The calm that follows has the same meters, and no stops. Each driver reads 300 meters back.

**The main job** is this, beside `meterlab check record`. At second 50 three servers are killed, and start again 10 s later with empty disks. A fourth is paused from 75 to 105, and a zone is cut off from 117 to 142. The burst begins at 160.

    meterlab bench --shards 3 --whole-fleet --timeout 5s --check-share 0.1 --workers 20 --meters 4800000 --fleet-history 5m --past-hours 1 --long-meters 24 --past-feeders 12 \
      --mix outage --rate 2400 --collectors scattered --write-via line --batch 5000 --resend 60s --warmup 20s --duration 170s --burst-at 140s

## The first build, cc9d3444

| cold start, on the same machines | given up, of 6,720 | sent again | failed tries | the backlog was gone at |
|---|---|---|---|---|
| 0.6.0 | 2,442 | 6,673 | 73,515 | 98 s. It began to drain only when the stops ended, at 80. |
| The relay | **0** | 3,813 | 18,453 | **53 s** |

| phase | took | the limit, and how it is counted | half; 90%; the last | servers | why the last were last |
|---|---|---|---|---|---|
| Cold start: cutting and placing 540 ranges | 17 s | 7 s: three rounds of five moves, at 0.45 s | Half of the moves had begun by 12 s; 90% by 15; the last at 23 | 8, 20, 1, 5, **67** | Waiting. The first move came only at 4.7 s. |
| Then until batches were saved | To second 40 | 1.2 s: a new meter's trips | An offer spent 2.5 s at its gatherer, and 3.3 at the slowest tenth | 14, 21, 1, 5, **59** | Waiting. Ranges stored 1.2 million points a second, but few batches had all theirs in time. Three million adds were stale, with no delete. |
| Draining | 13 s, at up to 430 batches a second | | | 11, 18, 1, 5, 67 | |
| Calm batches | None was sent again | 0.4 s, and 0.7 at p99: a beat at the courier and one at the gatherer | Typical **0.46 s**; slowest 1% **1.10** | 6, 12, 0, 5, 78 | Moves. The ranges split from 540 to 673 meanwhile. The p99 was 0.67 to 0.82 s in five of the seven spells of 5 s. |

The main job, on seed 10501. It was not void, and no query failed. No batch was given up.

| phase | queries on time | batches: typical; sent again | servers | why the last were last |
|---|---|---|---|---|
| Loading 250 million points by district, in 104 s. The limit is 4 s, at 1.8 µs a point. Drivers ended at 90; 103; 104 s. | | | 10, 21, 1, 6, **63** | Waiting, for ranges to split and spread from five nodes. |
| The first 20 s, in which copies are fetched | 96.3% | 1.2 s; none | | |
| Calm | **99.97%** | 0.9 s; none | 9, 21, 0, 5, 65 | |
| Three servers are destroyed | 99.89% | 0.6 s; 1 of 2,421 | 9, 21, 0, 6, 65 | |
| One is paused | 99.79% | 0.6 s; 22 of 3,975 | 9, 20, 1, 7, 64 | A fault: collectors kept sending to it. |
| A zone is cut off | 99.3% | 0.6 s; 345 of 2,515, which took up to 26 s | 12, 24, 1, 6, 58 | A fault: collectors kept sending a fifth of their batches there. |
| It is back | **97.9%** | 0.8 s; 3 of 1,745 | 14, 30, 1, 6, 50 | Not traced |
| 24,000 a second: the first 10 s; the next 20 | **95.5; 95.3%** | 0.8 s; none | 11, 25, 1, 6, 57 | Waiting. An answer from a copy took 47 ms, and 160 at p99, though the drivers were half idle. |

Before the burst, a query's median was 9 to 17 ms by kind, and its p99 66 to 141, faults included. Through all the faults 99.39% were on time, where the target is 99.9.

No checked answer was wrong, and no reading that was read back was missing. The recorder found no violation in 47,704 calls: none of the 40,744 that were owed service failed. On the same number of servers, earlier code had failed 39 to 511.

## The second build, fc2efacc

It has [the mends of the cold start's end](relay.md#what-each-change-gains), plans that bring the era, and a quicker roll call. They were not run apart on servers. These were other machines, and 0.6.0 did not run on them.

| cold start | given up, of 6,720 | sent again | failed tries | the backlog was gone at |
|---|---|---|---|---|
| First run | 0 | 2,156 | 6,663 | **32 s** |
| Second run | 0 | 2,155 | 6,668 | **31 s** |

| phase, in the first | took | the limit | half; 90%; the last | servers | why the last were last |
|---|---|---|---|---|---|
| Cutting and placing | 16 s | 7 s | Half of the moves had begun by 8 s; 90% by 12; the last at 17 | 11, 27, 1, 5, **57** | Waiting for moves, three rounds of them in turn. |
| Then until batches were saved | To about second 22 | 1.2 s | An offer spent 1.5 s at its gatherer | 17, 25, 1, 4, **54** | Waiting, for plans and first connections, by inference. No add was stale. |
| Draining | 10 s, at up to 470 batches a second | | | 12, 18, 1, 3, 67 | |
| Calm batches | None was sent again | 0.4 s, and 0.7 at p99 | Typical **0.45 s**; slowest 1% **0.98** | 6, 14, 0, 3, 78 | The first 10 s had a p99 of 1.07, and the other 20 s 0.68 to 0.75. Not traced; ranges were splitting then in the first build's run. |

The main job, on seed 10502. **It was void:** the host withheld 56% of one driver in the calm, and it fell behind, so the waits are partly its. One server lost half of its core throughout. No batch was given up.

| phase | queries on time; failed | batches: typical; sent again | servers |
|---|---|---|---|
| Loading 233 million points, in 52 to 63 s for each driver | | | 12, 23, 1, 3, 62 |
| Calm | 98.2%; none | 1.0 s; none | 11, 24, 1, 4, 62 |
| Three servers are destroyed, and one is paused | 99.3%; none | 0.6 s; 24 of 6,483 | 10, 23, 1, 3, 63 |
| A zone is cut off | 98.4%; none | 0.6 s; 363 of 2,507 | 13, 26, 1, 4, 57 |
| **It is back** | **92.7%; 156** | **1,508 of 1,639,** and the slowest took 50 s | 17, 36, 1, 5, 40 |
| 24,000 a second: the first 10 s | **70.4%; 148** | 1.5 s; 241 of 1,005 | 18, 35, 1, 5, 41 |
| The next 20 s | 94.3%; none | 0.5 s; none | 12, 27, 1, 3, 58 |

**The zone's return was bad this time, for 25 s.** One server was full: 2% idle, with 24% withheld. It gathered a span, and was the one keeper that the failed queries of the busiest meter's 90 days asked.
Offers spent 0.9 s there on average, and every batch needs every gatherer. That this server was the cause is inferred. A gatherer that is alive and slow is never passed over.
The recorder found no lost point and no wrong answer in 47,734 calls. **58 of its 40,737 owed calls failed,** all begun in those seconds. The ten that were read had been refused as busy. No checked answer of the benchmark was wrong.

## Against the targets

| measure | target | result |
|---|---|---|
| Cold start: given up; backlog gone | None; 30 s | None; **31 to 32 s** |
| A calm batch's p99 | 0.9 s | **0.98 and 1.10** |
| `daily` queries on time through churn | 99.9% | **99.4%, and 98.1** in the void run |

**What stands in the way.** The servers are idle for over half of every phase but the zone's return, so it is waiting. Half of a cold start is the three rounds of moves. In churn, one slow gatherer holds up every batch. No design was tried for either.
More than 120 machines have not been run with the relay.
