# The largest fleet

## The questions, written before the run

[120 servers](relay-on-120-servers.md) give up no batch. Beyond them only a model has run the relay, and it has no splits, moves or first connections. No run of any release has had more than 484.

1. With as near to 1,000 one-core servers as can be had, do their share of the 40 million meters get saved from a cold start?
2. Beside `daily` queries, through the loss of 2% of the servers, a pause of 30 s, a lost zone and the burst: is every answer right, what is late, and where does the time go?

Ten servers first try the scripts, so that no large cluster waits for a mistake in them.

## Method

**More than 500 machines were refused,** so this is 485 one-core servers in five zones, 14 drivers of eight cores and a recorder. The loads are [those of the 120](relay-on-120-servers.md#method), grown in step:
20 million meters on 13,400 feeders, 400 batches a second, and 9,700 queries a second, or ten times that in the burst. Ten servers are destroyed at second 50, and the zone is lost by stopping its processes, not by a cut.
With so many machines the tunnel delays the first packets to a peer, at times by seconds. It also reported silent links to two servers after the cold start, so some of that run's waits are the network's.
Machines' time is the percentage computing, sending, on disk, withheld and idle. It is of 257 servers, since the others' counters were fetched too early. Each run is one run.

## Commit 42f04089

**The cold start collapsed: 15,535 of 28,000 batches were given up,** after 333,678 failed tries. None of 3,821 readings that were read back was missing.

| phase | took | the limit | servers | why |
|---|---|---|---|---|
| Cutting and placing 2,180 ranges | About 30 s | 10 s | 9, 24, 1, 7, **60** | Waiting for moves. Up to four ranges at a time lacked a leader. |
| Then saving | No batch until second 50, and then in spurts | 1.2 s of every core | 20, 32, 1, 7, **40** | The ranges stored 2.5 million points a second, more than the 2 million that were new. But few batches had all theirs saved at once, so each was sent 12 times. |

Of the failed tries, 34% found their node busy, 26% timed out at a gatherer, 23% were refused as arriving faster than their ranges took them, and 10% came while the ranges were cut.

The main job had a fresh store, and seed 11001. **Three of its 14 loaders gave up,** after one request had failed for a minute, mostly in listing new meters in the directory. Servers were 88% idle in that minute.
The others took 158 to 179 s, and the three took 59 s when they were run again. The run is void from the burst on, when the drivers fell behind.

| phase | queries on time; failed | batches: typical; sent again | servers |
|---|---|---|---|
| The first 20 s | 90.3%; 2,253 of 194,531 | 2.4 s; 2,594 of 8,062 | 14, 33, 1, 8, 45 |
| Calm | **93.1%**; 1,139 of 290,988 | 1.3 s; 20 of 12,196 | 12, 30, 1, 6, 51 |
| Ten servers are destroyed | 92.9%; 337 of 243,368 | 1.0 s; 8 of 10,163 | 12, 30, 1, 6, 52 |
| One is paused | 94.3%; 847 of 406,792 | 1.1 s; 312 of 16,944 | The same |
| A zone is stopped | 90.0%; 329 of 243,217 | 1.0 s; 2,886 of 10,159 | 9, 26, 0, 6, 59 |
| It is back | 94.3%; 98 of 173,275 | 1.0 s; none | 12, 29, 1, 6, 53 |
| The burst's first 10 s | **27.8%; 139,647 of 969,241** | 1.2 s; none | 14, 36, 1, 7, 43 |
| Its next 20 s | **57.8%**; 85,848 of 1,938,965 | 1.1 s; 1 | 14, 34, 1, 6, 44 |

**No batch was given up,** where earlier code gave up 98% on 484 servers. No checked answer was wrong, and the final read of 1.36 billion points found none wrong.
Before the burst, all but 8 of the 2,750 measured queries that failed were for a meter's 90 days. The errors that were kept name two keepers, each as the only one asked.
In the burst the drivers were the limit: 42% computing, 19% sending and 14% withheld, and one lost 56% to its host. Most of the errors that were kept are clients refusing queries, as behind with their copies.

The recorder found no lost point and no wrong answer in 77,720 calls. **187 of its 65,394 owed calls failed,** 184 of them in the first 30 s, with no fault. Its own range was being split and moved then, and 140 of the errors name one busy server.
Ten servers had passed the same record with no violation.

## A second cold start, commit 9340d4c5

**The question.** In the model, passing over slow gatherers and couriers took the share saved from 19 to 84% up to 98%. Does it end the collapse on machines? These were other machines, and the drivers had three cores.

**It was not reached: 12 of 28,000 batches were saved.** The load began 14 s after the cluster was founded. Presplitting began 3 s later, but the first ranges' five nodes were then full of others' connections and calls, and lost their leaders.
They were 1% idle: 5% computing, 57% sending and 38% withheld. The other servers were 39% idle. The first run's plan had won that race.

## A third

**The questions.** Waiting writes now take turns to sample, nodes poll the settings with a quarter of the scans, and a load by district presplits the directory. Only the simulator has run those. Is the cold start now saved, and does every loader finish? The drivers have four cores.

Commit 0731ae81, on other machines again. **The network reported silent links to four servers through the cold start, and to six at the end.** They were not replaced, so this run cannot show the store alone.

**The cold start still collapsed: 11,216 of 28,000 batches were given up,** after 312,130 failed tries. None of 3,392 readings that were read back was missing.

| phase | what happened | servers |
|---|---|---|
| Cutting and placing, to about second 32 | The plan took hold, as in the first run. | |
| To second 80, while a tenth of the servers were stopped now and then | 1,808 batches were saved, nearly all in the last 10 s. Ranges stored about 2.5 million points a second by `status`, so most of that work was again for batches that failed. | 18, 34, 1, 7, **40** |
| After the stops | 14,976 were saved within 23 s. | |

Time-outs at gatherers fell from 26% of the failed tries to 9%. But 41% were now refused as arriving too fast, and 38% found their node busy, on servers that were 40% idle. Whether those refusals are too eager is not known.

**All 14 loaders by district gave up,** where three had before. Four did in their first minute, and the last at 176 s, with about 56 million of its points loaded. Servers were 60% idle.
Eight had one request get no answer for a whole minute, since a loader sets no limit on a try. Four of those were at servers with silent links, and four at servers that the network had not named, which were two thirds idle and logged nothing of it.
So it is not known whether presplitting the directory helps or harms, nor whether a node can hold a write for a minute. The next run should limit each try, and dump the stacks of a node that does not answer.

The main job was not repeated. These runs used 436 core-hours.

## On 240 servers

**The questions, written before the run.** 120 servers have shown neither failure, and 120 processes on three cores show only that the cores are full.
240 is about the most that the tunnel links in advance, so they show the store without the silent links, at half the cost.

1. Does presplitting the directory help a load by district, or harm it? One build has a switch for it, and runs with and without in turn.
2. Does any node hold a write? Each try now has 20 s, and the loader logs how far it got. A node dumps its stacks once a write has been with it for 18 s.
3. Does a cold start collapse there? If so, is more saved when clients let in more carried writes at once, or fewer?

**Method.** 240 one-core servers, seven drivers of three cores, and [a build with switches and traces](../experiments/gathering/trials.patch). The loads are half of those above: 9.9 million meters, and 198 batches a second.
Each run had a fresh store on the same machines, and they are listed in their order. No link was reported silent. They used 117 core-hours.

### Loads by district

140 writers sent 100,000 lines at a time. Each run was cut off after about 105 s.

| the directory is presplit | requests saved by 30; 60; 90 s | 503s | loaders that gave up, of seven | the longest that a node kept a write | servers, in the first minute |
|---|---|---|---|---|---|
| Yes | 116; 1,068; 2,680 | 1,193 | 0 | **22 s** | 12, 21, 1, 3, 64 |
| No | 482; 1,615; 3,042 | 901 | 0 | **30 s** | 10, 18, 1, 3, 68 |
| No | 290; 1,090; 2,569 | 1,508 | 0 | 10 s | 8, 15, 1, 2, 74 |
| Yes | 74; 572; 1,465 | 1,632 | **4** | 10 s | 9, 18, 1, 3, 69 |

The third run's nodes started 20 s late, by my mistake, so its load met a cluster that was seconds old.

**Presplitting the directory is taken out again.** It was behind at every mark, and the four loaders' last errors name two busy leaders. On 485 the loaders had been 10 to 15 s ahead with it, but that run also had the mend of the settings' polls.
Two runs each cannot prove harm, but nothing shows a gain. Either way the cluster was two thirds idle, while some node had 86 to 133 seats. That was not traced.

**A node could hold a write,** [for as long as its core was full](bugs/a-full-node-held-large-writes.md). The last two runs have the mend. Ten seconds is what three parts of 3.5 s allow.
They also had more 503s. We do not think that the mend caused those, since only eight requests had been held, but it was not run apart.

### Cold starts

**None collapsed, and no batch of 13,860 was given up.** None of 2,800 readings that were read back after each was missing.

| a client's least window; its first | cutting ended at | the backlog was gone at | sent again | failed tries | of those, at gatherers | a calm batch: typical; slowest 1% |
|---|---|---|---|---|---|---|
| 2; 4 | 27 s | 52 s | 7,579 | 35,864 | 3,500 | 0.65; 1.38 s |
| 1; 1 | 25 s | 47 s | 6,726 | 28,671 | 1,200 | 0.62; 1.45 s |
| 1; 1 | 22 s | 51 s | 7,455 | 34,658 | 1,700 | 0.58; 1.34 s |
| 2; 4 | 30 s | 54 s | 8,282 | 43,766 | 3,000 | 0.57; 1.33 s |

The end of the cutting and the tries at gatherers are from a twentieth of the errors. The calm figures are the worst driver's.

| phase | took | the limit | servers | why |
|---|---|---|---|---|
| Cutting and placing 1,080 ranges | 22 to 30 s | 7 s | 13, 25, 1, 5, **56** | Waiting, for rounds of moves as on 120, by inference. |
| Draining | 22 to 29 s | About 5 s, at the best rate that a driver had for 5 s | 19, 22, 1, 4, **54** | A batch needs every span. One server at most was full. |
| Calm | | | 9, 16, 0, 2, 72 | |

## The refusals are not too eager

The third run's errors and counters answer that.

- **Neither refusal is early.** Nine in ten of each came after 3.25 s or more. "Arriving faster" is a write that waited all its time for its client's window, and "busy" one that waited at the door behind those.
- **The writes that were let in failed.** From second 30 to 75, about 450 a second timed out at gatherers, and almost none was saved. That is about 2.7 at a time for each node, near the window's floor.
- **The idle time was not where it was needed.** At about second 50 the median courier was 3% idle, and the median gatherer took 2.5 s for an offer. Twenty seconds later most took under 0.6 s, but a batch needs all.
  From second 50 to 75, a third of the time-outs named one of two spans, which had five times the usual number of feeders.

So I tried the rule both ways in [the model](../experiments/gathering/README.md), with its backlog. Cells are the percentage saved by second 35, seed by seed.

| a client's least window; its first | 120 servers with 0.45 of a core to spare | with 0.6: thousands of failed tries | 480 servers with 0.6 |
|---|---|---|---|
| 8; 8 | 0, 1 | 11, 12 | |
| 2; 4 | 13, 29, 95, 83, 97, 5, 69, 77, 40, 68 | 7, 8, 9, 8, 7 | 0, 0 |
| 2; 2 | 97, 69, 83, 43, 98, 7, 95, 70, 39, 53 | 7, 9, 7, 6, 7 | 15, 1 |
| 1; 4 | 47, 42, 93, 58, 98 | 8, 10, 10, 9, 7 | |
| 1; 2 | 92, 38, 77, 33, 98 | 8, 9, 9, 7, 8 | |
| 1; 1 | 98, 74, 77, 97, 98, 7, 98, 98, 86, 35 | 9, 9, 10, 8, 7 | 18, 10 |
| 2; 4, and a write is let in with 1.2 s left, not 2.4 | 7, 67 | 7, 15 | |
| 2; 4, and only with 3 s left | 40, 33 | 7, 14 | |

Letting more in is plainly worse, and no setting ends the collapse on 480.

**The rule stays as it is, though windows of one are worth another try.** They saved more in eight seeds of ten. In the model they changed little or nothing after deaths, beside a slow gatherer or a stopped range, or at four times the rate.
On 240 servers they halved the time-outs, but the backlog took 22 and 29 s to drain, against 25 and 24. The least window also holds after every later fault, where one stuck write would then keep all of a node's others waiting, and no machines ran that.

**What stands in the way.** A repeat offers every span its points again, so a batch that had 99 spans of 100 saved has gained nothing. Only a node that remembered a batch's saved spans, or a sender that was told them, would change that. Neither was built.

## On 485 again, commit 4cbca611

**The questions, written before the run.** Presplitting the directory is taken out, [a full node refuses a large write in time](bugs/a-full-node-held-large-writes.md), and [a full keeper's queries go to its peers](bugs/one-congested-answer-barred-a-keeper.md).
What those do at this size is only inferred. 240 servers show neither failure, so no smaller cluster can tell.

1. Does the cold start still give up batches?
2. Do the 14 loaders by district finish?
3. If so, do the main job's queries for a meter's 90 days still fail? What share is on time through churn and in the burst, and is any answer wrong?

I added a fourth when the loaders had given up three times, since the third needs a loaded store. What are the stuck servers doing, and does a load with a tenth of the writers get through?

**Method.** The shape, loads, faults and seeds are [the first run's](#method), on other machines. One setting differs: the main job checks every answer, where it had checked a tenth of those about a feeder's live readings.
Every machine reached every other beforehand, and no link was reported silent at any time. Machines' time is of all 485. The runs used 224 core-hours.

### The cold start gave up 14%

**3,794 of 28,000 batches were given up,** all of them due in the first 30 s. 27,240 were sent again, after 223,945 failed tries. None of 3,781 readings that were read back was missing.
The third run gave up 40%. None of the changes since was aimed at this load, so we put the difference down to the machines and their links.

| phase | took | the limit | half; 90%; the last | servers | why the last were last |
|---|---|---|---|---|---|
| Cutting and placing 2,100 ranges | 28 s | 10 s | A third of the seats were placed by 10 s, and 95% by 20; the last refusal for it began at 28 | 9, 25, 1, 4, **62** | Waiting, for moves by inference. |
| Then, to second 55 | Three batches were saved from second 10 to 50 | 1.2 s of every core | | 17, 31, 1, 5, **47** | A batch needs every span, and five servers were under 5% idle. Ranges stored 3.4 million points a second, nearly all for batches that failed. |
| Draining, while the stops went on to second 80 | To second 87 | Second 71, as batches come until 70 | Of those saved: 74; 82; 87 s. Typical wait **33 s**; slowest 1% 63 | 18, 29, 1, 3, **49** | Repeats. Ranges stored 7 million points a second. |

Of the failed tries, 42% were refused as arriving too fast, 31% found their node busy, 13% came during the cutting, and 12% ended as unknown.

### All 14 loaders gave up, three times

The store was fresh, and the load began 5 s after all nodes had been counted. **Every loader gave up after 62 s, and none had logged a million points.** I started them twice more on the same store, with the same end.

| load, in turn | took | the limit | half; 90%; the last | servers | why the last were last |
|---|---|---|---|---|---|
| 280 writers, three times | **205 s, for next to nothing** | 4 s for all 950 million points, at 1.8 µs each | None finished | 3, 11, 0, 1, **86** | Waiting for three servers, which had no idle time. The ranges grew only to 290. |
| 28 writers, after a rest of 40 s | Cut off at 75 s, with a fifth loaded | | None gave up | 6, 18, 1, 1, **74** | Too few writers to fill it. The ranges grew to 1,380. |
| 280 writers, from the beginning again | 89 s | 4 s | 77; 87; 89 s | 13, 30, 1, 3, **52** | The last two had the most points. The ranges grew to about 5,000. |

All 42 last errors are about the directory. 25 name one gatherer, which was two thirds idle, and 15 name one of the three full servers.
Those had a seat each at the founding, and 26 within about 20 s, many of them the directory's. They spent 12 to 15% of their time computing and 55% sending, and 30 to 33% was withheld.
The hosts were sound: in the main job the same three lost under 3%. They answered no request for metrics for three minutes. In the end `status` called two of them silent, with 51 ranges under-replicated and one unavailable.

In seven of the errors a range's other keepers were still copying its history. So we infer that **the servers that are too full to serve the directory are also too full to hand it over,** and that repeats keep them so. No profile was taken.
They answered again within 30 s of the load's end. The gentler load met a store that already had 315 ranges, so it does not show that 28 writers are safe on a fresh one.

**Taking out the presplitting may have been wrong at this size.** With it, the third run's loaders got as far as 56 million points, and eight were lost to requests that had no time limit. Without it, 11 finished in the first run and none in this.
On 240 servers it did harm. That is one run with it on 485, beside silent links, so the question is open.

### The main job

It ran on the store that the last load had filled. The drivers kept to their schedule until the burst: 99% of each one's requests began within 7 ms.
A query's limit is about a round trip, 1 to 2 ms, and a batch's 0.4 s.

| phase | queries on time; in the first run | failed | queries: typical; slowest 1% | batches: typical; slowest 1%; sent again | servers |
|---|---|---|---|---|---|
| The first 20 s | 95.2%; 90.3 | 921 of 194,531 | 13 ms; 2.3 s | 2.7 s; 12; 2,424 of 8,060 | 15, 34, 1, 4, 48 |
| Calm | **96.9%**; 93.1 | 857 of 290,988 | 10 ms; 1.5 s | 1.2 s; 6.2; 319 of 12,198 | 12, 30, 1, 2, 55 |
| Ten servers are destroyed | 97.6%; 92.9 | 31 of 243,368 | 9 ms; 0.8 s | 0.8 s; 1.8; 3 of 10,164 | 12, 29, 1, 2, 56 |
| One is paused | 97.8%; 94.3 | 621 of 406,792 | 9 ms; 0.9 s | 0.9 s; 5.9; 372 of 16,943 | 12, 29, 1, 2, 57 |
| A zone is stopped | 96.2%; 90.0 | 273 of 243,217 | 11 ms; 0.9 s | 1.4 s; 12; 2,883 of 10,152 | 11, 28, 1, 2, 58 |
| It is back | 98.0%; 94.3 | 2 of 173,275 | 10 ms; 0.5 s | 0.9 s; 1.9; none | 12, 29, 1, 2, 57 |
| The burst's first 10 s, **void** | **1.9%**; 27.8 | **480,646 of 969,241** | 4.6 s; failed | 1.0 s; 2.6; none | 14, 34, 1, 3, 49 |
| Its next 20 s, **void** | **0.9%**; 57.8 | **873,610 of 1,938,965** | 1.7 s; failed | 1.1 s; 2.1; none | 13, 31, 1, 2, 52 |

**No answer was wrong, and no batch was given up.** The final read of 1.34 billion points found none wrong or missing. With several drivers, [the check of live readings is looser](../docs/internals/benchmarking.md#several-machines).

**The queries for a meter's 90 days still fail:** 1,784 of 135,622 from the calm to the burst, or 1.3%, where 2.0% had. No other kind failed then.
They are also why the last were last. A fifth of them were not on time, against 0.1 to 1.6% of each other kind, and through the faults 97.4% of all queries were on time.
Only the first two errors of each driver were kept, all from the first 6 s. 21 of those 28 still name one keeper alone, and 18 the same one, which then had no idle time. Why the later ones failed is not known.
So the mend did not end these failures, and one run each on different machines cannot show that it lessened them.

**The burst shows the drivers, and not the store.** They were 69 to 79% computing, where they had been 42%, and under 8% idle. Their p99 lateness was 0.5 to 1.1 s, and nearly all errors that were kept are clients refusing queries as behind with their copies.
I had reckoned that checking every answer would take two of each driver's eight cores, and accepted that since the first run's burst was void too. So the two bursts do not compare, and there is still no sound figure for one at this size.

The recorder found no lost point and no wrong answer in 77,677 calls. **2,168 of its 65,338 owed calls failed, where 187 had.** None failed while nodes were down: 2,151 did in its first 50 s, and 17 in the burst.
It is [the new load on one range](bugs/a-new-load-on-one-range-fails-calls-while-it-is-moved.md) again. 2,044 of the errors say "busy", and 1,435 name one server, which had no idle time for the first 30 s.

**What stands in the way.** In every phase the servers were about half idle or more. The failures that were traced waited for a few full ones, on which the tunnel and the host took more of the core than the node did.
