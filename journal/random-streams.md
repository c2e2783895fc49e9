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

**They are built, but not yet in use.** They move every seed, so the whole package must pass on them at once, and that has not been run on a late commit.
[The patch](../experiments/random-streams/streams.patch) has them, with the fixes and aimed faults below. On earlier commits some 500 of 585 tests passed, and the first 76 catches of planted bugs.
With it, seed 1 of `TestASteadyDelayCostsOnlyTime` fails, and the two tests of known bugs below become ordinary ones.

| option | |
|---|---|
| Each event inherits the stream of the one that scheduled it | No call site changes. But a client's next call is scheduled by a packet's arrival, so it would draw from the network's. |
| **Each actor owns one** | A stream depends only on the seed, its kind and its number. |
| One for each link too | An added packet would move fewer delays. But it moves all later times anyway, so this gains nothing. |

Each strike of a fault gets a fresh stream, so a victim that takes one more draw does not move the next fault. The shape keeps the first stream, so every seed kept its sizes.
Times still move: a change in the product shifts what meets what. It no longer changes which faults come, or what clients ask.

## What the moved seeds found

No storm failed. Four stories did, and none was given another seed.

| story | cause | what was done |
|---|---|---|
| Datagrams stop arriving | A resting range proposed an entry, whose answers were lost. Its node takes 2.8 s to notice, but after 1.5 s a leader resigns for a jam. | In the patch, a stuck follower wakes the node. |
| A steady delay | To a clock that is 30% fast, a step of 700 ms is a silence, and the leader falls. A seat then gives way to a rival that has already given up, which costs 3.5 s. | Open. |
| The same, followed up | Raft gives a transfer up after half a second, and takes writes again. The heir then deposes the leader, and cannot win. | In the patch, Raft gets no tick for two round trips. |
| A fresh copy is no refiling | The balancer made a new keeper, which could not tell what a delete had taken. | Pinned reads have ended that. |
| Writes wait for keepers that lag | The log happened to be trimmed, so they skipped what they lacked. | In the patch, the story keeps the log. |

My first guess for the last was too short a backlog. A longer one changed nothing.

## Planted bugs that rested on luck

On the new streams, of the 41 bugs that must be caught within the seeds of an ordinary test run, I counted 39 until four seeds had caught each. All but two were caught by 7% of seeds or more.

| bug | seeds that caught it | aimed fault in the patch, whose gain is not measured |
|---|---|---|
| Count on from the clocks' time | 0 of 60 | Clocks gain in each of several blackouts, since only a restart makes a gain believed. **This one is in the simulator.** It caught nothing until the slack was four steps, as a restart loses up to one. Then 15 of the 30 seeds in real time did. |
| Scan beside a debt | 2 of 72 | Payers are held up for up to 2 s. |

The next rarest are three that 9 to 25% of their 16 or 60 seeds catch. A change that moves all times has about one chance in a hundred of losing each.
