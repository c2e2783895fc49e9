# Following

## The problem

In an outage, 20 clients of one core each get 1,000 queries a second on about 54 feeders: 63% a meter's last 15 minutes, 25% a feeder's last 5 minutes, 2% a feeder's hour.
On 100 machines half of that was served, and 8% on time, although the bare network carried it at a p99 of 14 ms. Each client fetched and decoded the same minutes again and again,
at 470 ns a series, and made a call or two for each query. Those feeders make only 8,000 new points a second.

## The floor

For one client, in ms of CPU a second, by arithmetic from measured prices. A packet costs about 100 µs there.

| | plain | following, at best |
|---|---|---|
| 250 answers of 1,500 short series | 175 | 22: copying 720 KB each from memory, at 60 ns a series |
| 18 answers of an hour | 32, and 11 MB to receive | 11: decoding, which is as quick as memory |
| New points | | 1 |
| Calls, at about four packets each | 360 for 900, and more for the directory | 9, if a wave each 45 ms were one call |

## The design

A query waits for a read check that was sent after it began, and the reply brings the writes since the copy's log index. [The architecture](../docs/internals/architecture.md#following) has the steps.

| question | options | choice |
|---|---|---|
| Where do the writes come from? | The Raft log, which is on the loop and has writes that were refused; a record begun at the first ask, which a second keeper would lack; the latest batches of every store, always | The last. It costs a copy of each batch. |
| What is a position? | Range and index; or the index alone, which only rises for a key | The index, and an era: the epoch of losses, the lineage's branch and the last deletion. So a split costs no fetch. |
| How is a copy held? | All decoded, 460 MB for an hour of these feeders; all as blocks, at 120 ns a series for five minutes | Blocks, and the last 36 points decoded: 110 MB. A late point among the blocks unpacks its series. |
| Callers may write to their slices | Hand out the copy's, and change the documents; or copy | Copy, 16 KB at a time, under a lock that no caller ever holds. |
| How does it slide? | Trim and encode again; or fetch again | Fetch again every minute or two, which needs no code of its own. |
| Who makes the calls? | The first query's goroutine, whose caller may dawdle; or a driver of their own | Their own. Anything that it cannot settle goes the plain way, which can search, retry and explain. |
| When to hold calls back? | A fixed gap, which would hold a caller who waits for each answer to 22 a second | Only above 200 calls a second a core, and only while more queries are expected than wait. |
| What is worth a copy? | Two asks; or an account | Both. Fills are paid for by the answers from copies, and by a 32nd of plain ones. |

## On 100 machines

80 servers and 20 drivers of one core, 4 million meters, TLS. `daily` at 2,000 a second jumps to `outage` at 20,000. On time is 100 ms plus 150 a million points. One run each, on different seeds,
and the later ones have other changes too. The drivers began requests late in every run, so the benchmark calls them all void; the waits count from when a request was due. No checked answer was wrong.

| each step adds to the last | served, and on time, in the first 10 s | 10 to 20 s | 20 to 40 s | p50; p99 at the end, ms |
|---|---|---|---|---|
| Copies, waves of 40 ms, and ranges that vouch for their meters | 87%, 17%, over the first 20 s | | all, 62% | 84; 575 |
| Clients meet at one keeper, which gathers for 20 ms. Fills get excerpts. No plain way for mere slowness. (18 drivers' reports) | about 86%, 9% | about 98%, 46% | all, 73% (to 30 s) | 57; 250 |
| A meter's query checks only its own range. Less garbage in a fill. | 92%, 15% | 99.7%, 68% | all, 89% | 55; 266 |
| **The default: the directory in place of vouching.** Queries that stood in line try the copy again. | 70%, 25% | 89%, 54% | 99%, 84% | 56; 1,141 |
| A client that is short of CPU spaces its waves, and blames no keeper. (Its cluster had had a minute more to settle.) | 93%, 31% | 99.9%, 84% | all, 92% | 52; 229 |

**The target, 99% on time from the first second, is missed.** What is left is the clients' CPU. Machines are throttled from 65%, and their processors differ by half.
In the fourth run, after 20 s, the drivers that had been at most 28% busy at `daily` were 93 to 98% on time, and those at 39% or more were 0 to 86%. Servers were about 45% busy.

| a median driver | points of its core, estimated from profiles and the machine's counts |
|---|---|
| `daily` and the writes, before the burst | 30 |
| 450 calls a second | 15 |
| Reading copies: five minutes; hours | 4; 5 |
| The benchmark's checks of the burst, and the rest | 6 |

The calls are 20 times their floor. These feeders and the directory lie on about 45 machines, so a wave of 45 queries still calls 20. A relay that takes a whole wave in one call would mend that, and is not built.
We estimate that the first seconds cost 1.5 s of CPU more, in fills and in plain queries before them, and a client with a tenth to spare needs 15 s to work that off.

## On one machine

Five nodes and one driver of one thread each, with TLS, on a 32-core AMD EPYC machine that other work kept overloaded. The counts repeat, and the waits are rough.
`meterlab bench --meters 160000 --stricken 50 --mix outage --rate 100 --check-share 0.1`, for 6 to 8 s from the start of the burst. Rates leave out its first second, and waits do not. Parts were turned off by a patch.

| for the driver, a second | runs | scans; calls for copies | its packets; all packets | MB received | its CPU; the nodes', ms | meter: p50, p99, ms | on time |
|---|---|---|---|---|---|---|---|
| `outage`, not following | 2 | 1,750; 0 | 4,360; 11,400 | 55 | 521 to 554; 1,450 to 1,610 | 2 to 4, 20 to 33 | 100% |
| Feeders only, on three cores | 1 | 1,465; 203 | 3,620; 10,300 | 17 | 496; 1,190 | 4, 228 | 94% |
| Feeders and meters with no waves, on three cores | 1 | 104; 1,147 | 3,220; 9,260 | 14 | 464; 1,090 | 5, 252 | 93% |
| **Following** | 3 | 111; 201 | 1,200; 4,240 | 14 | 350 to 382; 850 to 1,080 | 10 to 12, 67 to 103 | 98.9 to 99.97% |
| `daily` at 100, not following | 2 | 186; 0 | 690; 1,860 | 10 | 120; 435 | 2, 14 | 100% |
| `daily` at 100, following | 2 | 96; 75 | 630; 1,780 | 9 | 118; 430 | 2, 9 | 100% |

**Where packets are cheap and the client has CPU to spare, following makes a burst's waits longer:** waves add 8 ms, and the first second's fills make the tail. It saves a third of the client's CPU, and 72% of its packets.
With 24 fills at once, 96 to 98.5% were on time, and on three cores 91%. With four, 98 to 99.7% were. So a client now makes four unless it is already behind; that rule has not run on 100 machines.

With nothing to follow (`go test ./client -bench NothingToFollow`, empty answers, five pairs of runs), a query that never repeats took from 1.5% less to 6.8% more, 4.3% more at the median, or 2 µs. A new client's first query took from 9% less to 3% more.

A followed feeder's five minutes cost 67 to 86 ns a series (`go test ./internal/caller/follow -bench Read`, on a busy machine, over 53 feeders that do not fit the cache).
That was 121 to 142 before the reader told the processor to load six series ahead, and 78 to 102 with that alone.

## What failed, and wrong guesses

- **The first version was slower than none.** The decoder's limit of 1,024 items in a list also bound the bytes of a reply's points. Each busy copy failed every check, and its queries went the plain way, with right answers.
  The simulator, the fault run and the planted bugs all passed. A fallback hides its own use, so tests now count the answers that copies gave.
- **Falling back was the collapse.** After 750 ms a query gave up on its copy, and cost ten times as much. A slow check then had two thirds of the query's patience, and [now has all](bugs/slow-checks-keep-an-overload-going.md).
- We expected a keeper that starts 100 rounds a second to share checks. With clients choosing keepers at random, few nodes ever saw that many calls.
- We expected about 20 ranges under the outage. A young cluster splits at a megabyte or two, so there was at least one for each feeder.
- A fill of 15 minutes brought whole stored hours, until it could ask for an excerpt.
- Dropping the copy that was used longest ago would keep any feeder with one query a second, and shut out the busiest newcomer. Copies now go by what they have saved of late.
- A seat that has recovered with no leader serves reads before its branch is committed, at indexes that another history has too. It now confirms no copy until then.

## Checks

The simulator's followers ask just after each acknowledged write. Eight planted bugs are caught, by the first few seeds or by a story: no read check, a check sent before the query, a missed correction,
one half of a split, changes that are no longer kept, an accepted loss, and a moved meter by the record and by the directory. `meterlab check` has a load near the real time, and reports how many answers came from copies.
With a client that dropped one reply's points in eight, a 40-second run broke `missing` 480 times, `stale` 21 and `unseen` 20.

## Not done

[The whole burst](burst.md) has since replaced how a copy is held, filled and slid.

- Answers from copies pass no gate. A client that is offered more of them than it can read falls behind on all, where plain queries would be served newest first.
- At 1,000 machines the 533 feeders need about 1 GB, and a wave would share almost nothing. The rule by which clients leave a keeper that has too many callers has never been needed in a run.
- Summaries, lists of meters and spans of feeders are not answered from copies.
