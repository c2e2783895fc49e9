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
