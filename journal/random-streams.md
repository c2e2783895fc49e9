# Traces that can be compared, and streams that stay apart

**The problem.** A large change that should alter nothing, such as the split of `route`, had no proof but passing tests. And the simulator drew faults, delays and clients' calls from one stream,
so a draw added anywhere gave every seed other faults. Four blameless commits [were once reverted](version-5-held-back.md) for that.

## What to hash

| option | what it misses |
|---|---|
| The lines of `--trace` | Any change that moves no write's or read's outcome. A trial of it over 20 seeds saw five of eight planted changes. |
| **Those, and the time and checksum of each packet, call, frame and answer** | Code that no run reaches. |
| Each event, or each node's state | Nothing more that a user could see, and it would differ for a renamed field. |

`meterlab sim compare` builds both commits, and runs 16 modes on each. No seed reached the wide timer of `replica/pace.go`, which needs three writers whose writes wait on eight leaders.
So `--wide` splits the points into 20 ranges on 12 machines. Eight of its seeds ran that timer's line 9,676 times. A seed takes 5 s of CPU.

## Streams

They move every seed, so the whole package had to pass on them at once. They were first kept as a patch for want of time to show that, and landed a release later.

| option | |
|---|---|
| Each event inherits the stream of the one that scheduled it | No call site changes. But a client's next call is scheduled by a packet's arrival, so it would draw from the network's. |
| **Each actor owns one** | A stream depends only on the seed, its kind and its number. |
| One for each link too | An added packet would move fewer delays. But it moves all later times anyway, so this gains nothing. |

Each strike of a fault gets a fresh stream, so a victim that takes one more draw does not move the next fault. The shape keeps the first stream, so every seed kept its sizes.
Times still move: a change in the product shifts what meets what. It no longer changes which faults come, or what clients ask.

## What the moved seeds found

No storm failed. Six stories did, and none was given another seed. The last two failed only when the patch was brought up to date.

| story | cause | what was done |
|---|---|---|
| Datagrams stop arriving | A resting range proposed an entry, whose answers were lost. Its node takes 2.8 s to notice, but after 1.5 s a leader resigns for a jam. | [Mended](bugs/resting-leader-resigns-for-lost-datagrams.md). |
| A steady delay | To a clock that is 30% fast, a step of 700 ms is a silence, and the leader falls. A seat then gives way to a rival that has already given up, which costs 3.5 s. | Open. |
| The same, followed up | Raft gives a transfer up after half a second, and takes writes again. The heir then deposes the leader, and cannot win. | [Mended](bugs/hand-over-fails-through-a-delay.md). |
| A fresh copy is no refiling | The balancer made a new keeper, which could not tell what a delete had taken. | Pinned reads have ended that. |
| Writes wait for keepers that lag | The log happened to be trimmed, so they skipped what they lacked. | The story keeps the log. |
| A census counts no seat that has restarted | In two seeds of eight, its 100 ms ended before the witnesses had synced the entry, so no census was needed. | It waits for their syncs. |
| No merged row hides a correction | It took one sound status for `status --wait`, which needs 10 s of them. That one came while a range changed its leader. | It waits as the command does. |

My first guess for the keepers that lag was too short a backlog. A longer one changed nothing. For the status, I first had a range with no leader report its survey too, which changed nothing either.

## Planted bugs that rested on luck

`-hunt-catches 5` tries each bug that has seeds of its own until five have caught it. The others have 600 seeds, and the first catch shows how rare they are.

| bug | seeds that caught it | what was done | then |
|---|---|---|---|
| Count on from the clocks' time | 0 of 60 | Clocks gain in each of several blackouts, since only a restart makes a gain believed. It caught nothing until the slack was four steps, as a restart loses up to one. | 5 of 26 |
| Scan beside a debt | 2 of 72 | Payers are held up for up to 2 s. | 5 of 17 |
| Keep the groups of a meter that has moved | 2 of 24 | The analyst counts by meter while one moves for the first time. | 10 of 15 |
| Blur deletes and send nothing again | 3 of 16 | All three had the smallest record of changes. Half of the runs now have it, and there are 24. | 5 of 24 |
| Raise the floor past an unsettled split | 1 of 98 | A story forces it. | |
| Recover the right half of every split | None in four minutes' seeds | The same. A storm caught it only if a range split within the check of service. | |

At these rates, a change that moves all times has about one chance in a hundred of losing some bug. The blurred deletes are the likeliest, and then two that 5 of 47 erasing seeds catch.

## Stories on other seeds

The stories were then run on seeds 9 to 16, and later 17 to 24, to find those that pass only on their own. Five of about 650 failed.

| story | seeds that failed | cause | what was done | then |
|---|---|---|---|---|
| Only the senders of contended keys come again | 12 of 200 | The courier had credit left, and sent one offer ahead of the wave. | It tries again until all share a wave. More rounds of warming up, my first guess, made most seeds fail. | 0 of 220 |
| Two stories of a delete's consent | 4 and 2 of 60 | They allow a quarter and a fifth of a second, and the leader's clock was 30% fast. In 1 of 160 with true clocks, the lead was changing. | True clocks, and a settled range | 0 of 160 |
| No more nodes leave than can finish | 1 of 60 | It seems that one waited out its 20 s on a slow clock. | It looks after 45 s, not 30. | 0 of 100 |
| A zone that was given up is soon used again | 1 of 40 | The leader looks for a better zone by chance, about once a second, and missed 22 throws in a row. | Nothing. The wait has no bound. | |

When one offer went ahead, the wave that followed was sometimes turned back whole for one contended key. That costs a beat, and was not traced.

## Known bugs that rested on luck

| test | before | now |
|---|---|---|
| Writes catch up after seven deaths | It passed on seed 1, and seeds 2 and 6 of six failed. | It is expected to fail, and passes only if 40 seeds all catch up. |
| Turns on several feeders | It replayed one storm, and passed whether or not that failed. | One meter goes to eight feeders on slow disks, and eight meters that each go to one are the control. |

All six storms that had shown the second had the bit of `--wide` in their seeds, by accident, so each write had every meter on three or four feeders. No test run has such a storm.
Their clients also keep a fixed deadline, where the product's own limit is renewed by each turn. So the bug is left to senders with a deadline of their own.

Going in layers from three moves on, in place of 17, did not mend it. With five meters on four feeders each, a write then asked for turns six times in place of four, and took 2.3 to 3.2 s in place of 1.6 to 2.3 (eight seeds, 60 ms syncs).
A layer's pieces seem to be turned back at different times, so that it takes two registrations.
