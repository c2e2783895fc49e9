# The whole burst

## The problem

On 16 servers and 16 drivers, 1.5% of 200,000 `outage` queries a second were on time. [Following](following.md) had been tuned on a tenth of the outage.
The real one strikes 800,000 meters on 533 feeders, whose copies needed 880 MB where a client kept 256 MiB. The other queries went the plain way, and filled the network.

## The roofline

By arithmetic, for one client on each of 16 drivers. Each gets 12,500 queries a second: 7,875 for a meter's 15 minutes, 3,150 for a feeder's five, 225 for a feeder's hour, and 1,250 `daily`.
The bare network carried 142,000 answers a second, which is about 5 GB/s, and `daily` takes 2 to 3 of those.

| | one client | all 16 |
|---|---|---|
| The burst as plain answers | 350 MB/s | 5.6 GB/s, which cannot be carried |
| Fills: 15 minutes, and then the hour | 105 and 320 MB | 6.8 GB: 3 s of the spare network, **if the district lies on all servers** |
| Keeping up: 80,000 points a second | 0.5 MB/s | 8 MB/s |
| Calls, in waves of 10 ms | 1,600 a second | 1,600 for each server, with a read check for each range in them |
| Asks and directory look-ups in those calls | 16,000 a second | 16,000 for each server |
| Decoding: 5.1 million short series at 80 ns, 0.5 million hours at 750 ns, and 100 million points of 90 days | 0.9 cores, or 0.07 ms a query | |

So bytes matter only in the first seconds. After those, the cost is decoding in the client.

## How a copy is held

| option | bytes a series, for an hour | ns a series for five minutes | |
|---|---|---|---|
| Blocks, and 36 points decoded, as before | 1,379 | 63 to 90 | Six pointers a series, and a map of strings for the meters |
| Blocks, and 48 points as 32-bit steps | about 830 | about 45 | On paper only. It needs a second form for values that are no decimals. |
| **Blocks alone, the last 36 to 48 points in their own** | **511 when new, 570 to 680 in use** | 114 to 118, and up to 205 on a crowded machine | No pointers, and one decoder for copies and plain answers |

The first and last rows are from `go test ./internal/caller/follow -bench .`, on a busy Xeon; the old benchmark had only even clocks. **A copy is now slower to read,** and a write to it costs 1.1 µs a point, a tenth of a core in all.
In return the whole outage took 387 MB, and a fill costs 210 ns a series, where it cost 1,110. The budget is a sixteenth of the machine's memory, which is the old 256 MiB on 4 GiB. A gateway's is a share of `--memory`.

A copy used to slide by being fetched again every minute or two. For 16 clients that would be 57 MB/s for as long as the outage lasts, so it now drops its own old blocks.

## Small copies alone did not help

With only that change, five nodes and a driver on four cores still collapsed at 2,500 to 3,000 queries a second: 0.3 to 2% were on time in two runs, and 58% in a third, where the old code had 14%.
Counters showed one wave and some 20 fills a second, with 300 orders waiting. One goroutine filled the copies, wrote to them and sent the waves, and a saturated Go scheduler gave it the same share as each of thousands of queries.
Queries then gave up on their copies, and kept the client saturated.

Now each fill has a goroutine, a check only queues its batch for the next reader, and the orders with most waiters go first. The same overloaded run had every copy after 12 s, and from then on copies gave 99% of the answers that they could.
It still failed a tenth of the queries and 4,079 writes, in its first seconds.

## One driver's share, with the whole outage

`experiments/burst/run.sh`, on an idle 32-core AMD EPYC machine with AVX2 only: eight nodes on 24 cores, and one client on eight, with no TLS. All 800,000 meters are stricken, among 1.34 million.
This driver also sends the whole backlog, so it writes three times its share. Waits count from when a request was due. All answers by meter were checked, and 2% of those about a feeder's live readings.

| one run each | on time in each 5 s | p50; p99 in the last, ms | failed queries; writes | driver's CPU a query in the last, with its writes and checks |
|---|---|---|---|---|
| Before | 50%, 39%, 11%, 0.6% | 811; 4,952 | 30% in the last; none | 0.56 ms in the third |
| Now, but for the AVX2 loop below | 70%, 100%, 100%, 100% | 5.3; 15 | none | 0.44 ms |
| **Now** | **77%, 100%, 100%, 100%** | 5.0; 16 | none | 0.39 ms |
| Now, with the client on five cores, and another seed | 7%, 97%, 100%, 100% | 11; 55 | none | 0.31 ms |

With two nodes killed 12 s into the burst, for 10 s, on a third seed, every query was served and 100.00% were on time, at a p99 of 27 ms. No write failed, and the slowest took 813 ms.
On four crowded cores for seven nodes and the driver, at a tenth of the rate, the same fault failed nothing, but left only 91% on time.
The later runs have other work's changes too. The flags were `--settle 3s` and then:

    --warmup 2s --burst-at 1ms --duration 20s --rates 1250,1251,1252,1253
    --warmup 12s --burst-at -10s --duration 17s --fault kill-two --fault-at 2s --fault-for 10s --seed 408

**The client's cost fell by 30%, and the aim of a half is missed.** In the second run's profile, decoding took 55% of the driver, writes 6%, writing to copies 4%, the checks of answers 3% and the waves 3%.
That is three times the decoding that the roofline allows, on a slower processor. In a later profile the general decoder still took five times as long as the quick loop, which is more than
the count of hours explains. Next, count which blocks reach it: stored blocks that stick out of the hour, or latest blocks that are not quick.

No checked answer was wrong. The benchmark calls a run void if its driver falls behind, as it did in the first five seconds of each in the table.

## Smaller steps

| change | by itself |
|---|---|
| One pass decodes both columns of a quick block, and finds the window's start (`go test ./internal/points/block -bench Window/30/mixed`; best and median of nine, in turn with the old) | AVX-512: 103 and 122 ns a block became 80 and 91. AVX2, which had no such loop: 180 and 195 became 78 and 95. Plain answers gain too. `Block.Decode` with AVX-512 is within the noise. |
| Keepers share a second 32 MiB of recent writes by how much each range is written | Not timed. By arithmetic an even share lasts a range of 130 stricken feeders 0.6 s, which a fill can outlast. |
| A kept batch remembers its keys and newest time | Not timed. Ten batches in eleven are backlog, and each ask parsed them all. |
| A copy's check passes the undecided entries of other points | Not timed |
| Once four of 16 adjacent feeders are followed, any query fills the others. A client makes four fills a core at once, up to 32. | Not timed. Four at once, at 50 ms each, would take 13 s. |

**Neighbours are filled at the same time, but not by one scan.** A call costs about 0.15 ms and a feeder's fill over 1 ms. One scan would go to one keeper, and could share no excerpt with other clients.

## Spreading the district

Moving a district's history takes longer than its fills, and uses the same network. So it is spread beforehand. Neighbouring ranges were kept apart only from 30 nodes on. In the balancer's model, on three or four seeds:

| price of a keeper that has the next range too | of 16 machines, a district lies on | `TestBurstOnAFeederFansOutInFewPieces`, on 24 |
|---|---|---|
| None, as before | 6 to 11 | passes |
| 1.5, as in large clusters | 14 to 15 | fails: 19 copies a minute, where 6 are allowed |
| 1.5, unless either range has a fourth keeper | 14 to 15 | fails, and 40 machines never rest: every move makes a fourth keeper for a while |
| **0.5** | 12 to 14 | passes, with 0 to 5 |

This was not measured on real processes.

## Wrong guesses

- We expected 55 ns for a quick block. Half of the time is reading five numbers in a row from its header, and a first loop with no branches at all was no quicker than one for each clock, as far as a crowded machine could tell.
- We blamed memory alone, and the scheduler was as much at fault.
- We tuned for AVX-512, and the idle machine had none. Half of that driver's CPU went to the general decoder.

## On 32 machines

Sixteen servers and sixteen drivers of eight cores, with TLS, one client a driver and all of the writes. Each row is **one run**, and the benchmark calls each void, since some drivers fell behind.
The host throttles a machine from about five cores, and the machines differ in speed. No checked answer was wrong.

| commit | served a second, of 200,000, in each 10 s | on time | writes failed |
|---|---|---|---|
| 64309f2 | 85,000; then 60,000 to 76,000 for 50 s | 6 to 7% throughout | none |
| 38e630a5, which takes each lock once a wave | 178,000; 179,000; 179,000; 180,000 | 42%, 77%, 86%, 87% | 47 |
| 96ca10a, which also stays on its copies and sheds | 196,400; 199,830; all; all | 65%, 97.7%, 98.3%, 99.2% | none |

**The target, all served and 99% on time from the tenth second, is narrowly missed.** Twelve of the sixteen drivers met it. The other four were short of CPU for a time. Other work's changes lie between the rows too.

### The waves fell behind

We had expected the network to be the limit, and it was full, but of plain answers. The drivers' profiles had copies, almost no reading of them, and a contended lock.
One goroutine runs the waves. It took the shelf's lock for each of 8,000 look-ups a second, in a convoy with 12,500 queries, and went through the feeder's waiters each time.
A query that gave up after 2 s kept its look-up. So each wave was longer than the last. One machine with idle cores never showed it.

Now a reply takes the lock once, queries are woken outside it, and those that have left are dropped. Waves and fills no longer wait in line behind plain scans.
The rule that the most awaited fill goes first had never worked, since nothing counted the waiters. These went in together, and have no figures of their own.

### Two slow drivers stayed down

Two drivers needed a little more CPU than they had. Their waits passed 2 s, so every query went the plain way, which costs more. They served about 15% until the run ended.

| option | |
|---|---|
| Go the plain way only while the gate has no line | The gate fills until answers are 100 ms late, so the cores stay full. Not built. |
| Count the queries that have been let go, and refuse newcomers above a limit | Go runs goroutines in turn, so a newcomer gets its core just when the count is low. Not built. |
| **Let 100 a second go the plain way, and refuse a share that follows the wait for a core** | Chosen. It begins at a wait of 0.5 s, so that the first seconds of a burst are mostly served late, and not refused. |

`experiments/burst/run.sh` on an idle machine with AVX2, for 18 s, with the driver on fewer cores than the five that it needs. One run a cell, all void.

| the driver's cores | 64309f2: served in each 6 s | writes failed | 34fd7757: served | writes failed |
|---|---|---|---|---|
| 8 | all | none | all | none |
| 3 | 28%, 6%, 12% | 1,282 | 63%, 60%, 72% | none |
| 2 | 17%, 2%, 6% | 10,492 | 32%, 27%, 37% | none |

So far short, what is served still waits 0.7 to 2.3 s. On eight cores both were 81 to 82% on time in the first 6 s, and then 100%.

### The client's CPU

With eight cores above, the driver went from 64% busy to 61%. **The aim of a half is still missed.** On the real drivers, reading copies was 43% of the CPU: 17 for blocks of an hour, and 17 for short ones.

| trial | by itself |
|---|---|
| A usual reading is added to its block's bits, in place of decoding and encoding it (`-bench Copies/write`) | 1,150 to 1,270 ns became 660 to 800; on the idle machine 1,300 to 2,100 became 870 to 1,400. Kept. |
| Asking the processor for blocks three series ahead | Nothing, over 53 feeders or 400. Taken out. |
| Plain Go for lists of up to eight gaps | At best 2% of an hour's block, within the noise. Taken out. |
| The latest points of the hundred busiest feeders, kept decoded | On paper a tenth of a driver, for 115 MB. Not built. |

### Small clients, and many

On 100 one-core machines the burst's p99 was 117 ms with waves 45 ms apart, so they are now 30. With scattered writes beside it and 854 ranges, the servers then filled with packets:
some 13,000 calls a second served 18,000 queries. Three things had added to that, and are changed. None has a figure from real machines.

- A client whose timers were late stopped meeting the others at one keeper.
- Every call of over 200 ms was hedged. In the simulator, replies of 300 ms doubled the calls on four seeds of eight.
- Waves kept their pace however slow the keepers were, and however many clients they had.

## Not done

- An hour's block costs 750 ns, mostly in small lists, and 90 days 1.1 ns a point. Neither changed, so large plain answers are no cheaper.
- Where a district lies on many one-core machines, a wave shares few calls. A relay that takes a whole wave would mend that.
- A wider copy fetches its last 15 minutes again, a quarter of the bytes.
- A meter that has been on several feeders still goes the plain way.

## The benchmark's pacing

The driver slept in a system call before each request, since Go's timers can be a millisecond late. That kept one of Go's processors for each stream. It now waits for a kernel timer through Go's poller, with a Go timer behind it.
**This gain is the benchmark's, and not the product's.** Five nodes and a driver with three processors each, on an idle AMD EPYC machine, took 7,000 queries a second about 80,000 stricken meters. Each cell has three runs, in turn.

    GOMAXPROCS=3 meterlab bench --mix outage --meters 160000 --stricken 50 --long-meters 8 --past-feeders 4 --past-hours 1 --fleet-history 10m \
        --collectors scattered --check-share 0.02 --rate 700 --warmup 3s --duration 15s --burst-at 5s

| the burst's first 10 s | asleep in a system call | now |
|---|---|---|
| On time | 48 to 63% | 94 to 97% |
| Requests began late by, at p50 | 1.5 to 3.0 ms | 0.14 ms |
| The driver's cores in use | 81 to 83% | 80 to 81% |

All six runs were void, since 1% of requests still began over 10 ms late.

## A district from copies

A read of several feeders must not miss a reading that is refiled among them, or give it twice. So it went the plain way, and past a megabyte began again from pins.
But refiling takes a delete, and no copy outlasts one. So the copies are checked, frozen and checked again, and answer if they are still the same (`caller/read/district.go`).
Freezing copies only the list of a table's series, since blocks are never overwritten.

Four feeders' five minutes, 134,000 points, were asked 100 times a second on six idle cores, with `--mix outage-district-5m --meters 12000 --stricken 50`. Each cell has three runs.

| | `--follow=false` | from copies |
|---|---|---|
| The median wait | 20 to 22 ms | 3.5 ms |
| Nodes' CPU a query | 12 to 14 ms | 5.4 to 6.2 ms |
| The driver's CPU in all | 15.8 to 16.3 s | 5.6 to 5.8 s |

A quarter of those queries still went the plain way, most after waiting for a copy in vain. The cause was not looked for. `TestSeedsWithDistricts` refiles readings under faults, and two stories each need one of the steps.

## Why the client's CPU is not halved

Three of 16 drivers were profiled in the whole burst, with scattered collectors, before [copies were flat](flat-copies.md).

| | share of a driver |
|---|---|
| Reading copies, of which 25 points are decoding | 30% |
| Decoding plain answers | 10% |
| Writing to copies. With the waves, finding each point's series takes 5%. | 7% |
| Waves | 8% |
| The chain of calls behind each `Next` | 2% |
| The benchmark's checks and writes | 10% |
| Sockets, scheduling, memory and the rest | 33% |

No part is large enough to give a half.
