# Cheap fills

## The problem

When an outage begins, each client fetches a copy of every stricken feeder: 24 clients made 20,000 fills in 10 s. Each asked its keeper for an [excerpt](excerpts.md), which decodes the window and encodes it again.
Clients choose keepers at random, so few were shared, and on full nodes they took 40% of the CPU. A plain scan costs as little as a tenth of that, and sends whole stored blocks: up to twice the bytes, or four times just after the hour. Loopback hides what bytes cost.

## Excerpts or plain scans

Both ran on [16 servers, with 24 clients](where-the-time-goes.md#on-16-servers-a-third-time). *First copies* is when three drivers that had their cores stopped failing or holding back queries by meter, read from each second's figures.

| one run each | fills | first copies | servers in the first 10 s: computing; MB sent a second, beyond the calm's |
|---|---|---|---|
| Slow machines, 32 minutes past the hour | Excerpts | 9 s | 53%; 44 |
| The same, but two thirds of the batches failed | **Plain** | **3 to 4 s** | 44%; 67 |
| Quicker machines, 21 past: 0.6.0 | Excerpts | 4 s | 39%; 72 |
| The same, 26 past | Excerpts | 3 s | 36%; 68 |
| The same, 21 past | **Plain** | **2 s** | 30 to 32%; 68 to 80 |
| The same, 9 past, when a fill brings two stored hours | Plain | 3 to 4 s | 32%; 94 |

So fills are plain, and [the other way is a patch](../experiments/burst/excerpt-fills.patch). The network did not fill. A window that four ask for within a second still gets an excerpt, which took 4% of the servers' CPU in the first 8 s.
**The share of queries on time did not rise with it.** On the quicker machines, drivers that had their cores were 81 to 86% on time in the first 10 s, where 0.6.0's were 84%. What rose is the share that was served.

## What came next

| change | by itself |
|---|---|
| Queries by meter [wait for their copy](bugs/queries-by-meter-are-refused-as-an-outage-begins.md), and are woken by it | Modelled, on 210 servers: 94.6% served in the first 2 s became all. With the rest, on real drivers that had their cores: 3.5 to 5.4% failed in the first 10 s, and now 0.2 to 1.1%. |
| First copies go before wider ones | Modelled, on three seeds: within the noise. Kept by arithmetic, since the hours are over half of the bytes, for 2% of the queries. |
| A keeper whose replies take twice the usual time is passed over for 4 s | Modelled, on 70 servers and three seeds: 93.1 to 96.4% on time became 96.2 to 98.4. In `TestAKeeperThatStaysSlowServesFewQueries`, a third of the queries waited for it, and now under a tenth. Two earlier forms of that test passed without it, since a later check of another keeper served them. |
| A fill's buffer doubles | Not timed. Growing it had taken 2% of a driver. |

These were modelled too, by `go run ./experiments/burst/fleet -servers 70 -clients 30 -rate 2000`, and left out:

| trial | on time from 4 to 6 s, where 96.2 to 98.4% were | why not |
|---|---|---|
| Four rounds of calls to a keeper, not two | 98.2 to 98.6% | On 35 servers that writes nearly fill, a piece's p99 went from 1 to 3 s to 2 to 5. |
| A full core answers 150 calls a second, not 50 | 97.8 to 98.4% | There, fewer were on time on all three seeds. |
| All who wait are let go at each lull in the fills | Not apart | In the first 2 s, 7 and 15 points fewer were on time, on two seeds of three. They are now let go once a second. |

Ten short trials of these on the real servers were void, and so were those of fewer fills at once. They reused a store. Five met [the cost of repeats](where-the-time-goes.md#on-16-servers-a-third-time), and by the next five its readings were too old to be followed.

## Five nodes on two cores

Three scripts show the burst in small: a sudden outage, 8 s on a fifth of the cores, and writes beside a burst. **They are not shown to pass.** They need quiet cores, and we had none.

| machine | build | outcome |
|---|---|---|
| Shared, with a fifth or more withheld by its host | b053692f, and the relay with plain fills | Four runs were inconclusive: the load was too much before the trigger, or history was not loaded in time. In both of the overload's, queries and batches still failed 20 s after it. |
| Likewise, with half of the meters and queries | Plain fills alone | Under 1% failed from the overload's end, and 70% were on time again after 5 s. Until then the collectors' backlog had the cores. |
| An idle one of 32 cores, four scripts at once | b46e39e3 | Of 12 runs, nine were void, since we allowed 24 s for loading. Two found the usual load too much. One passed the overload: 93% on time before it, 2% failed from 3 to 9 s after, and 80% on time after 11 s. |

**So recovery in 2 s, with under 1% failed, is missed.** Writes go first, and a backlog of 8 s takes as long to save as the spare cores need. A share of their own for the checks of copies might mend that, and was not tried.

`meterlab overload flood --phase 6s` ran twice beside those last scripts, each release with its own driver. Such short phases are noisy, and both missed most targets for recovery.

| % of the peak that was served | 2 times | 5 times | 10 times |
|---|---|---|---|
| 0.6.0 | 53, 100 | 89, 92 | 100, 98 |
| b46e39e3 | 100, 80 | 83, 100 | **60, 56** |

The fall at ten times came twice, and was not traced. The count weighs a write as a read, so [putting writes first](bugs/writes-lose-to-queries-at-the-cores.md) may be the cause.

## Wrong guesses

- That the keepers' pauses made queries late on full servers. Fourteen of 16 had asked for none.
- That the line behind the scouts needs no bound, since it clears at once. A driver that had two cores left gathered four seconds of queries there, spent a third of its CPU on their stacks and memory, and made few copies for 20 s.
- That one run tells two builds apart. The same release was 15% on time on one set of machines and 78% on the next, and the minute of the hour changes a fill's bytes fourfold.

## What stands in the way

A driver that has its cores is near the limit of 85 to 92% in its first 10 s. One that loses half of them to its host is late for 10 to 40 s, and every run had one.
Its CPU is spread out: reading copies takes a third, fresh memory a sixth, and fills a tenth. A wider copy still fetches its last minutes again.
