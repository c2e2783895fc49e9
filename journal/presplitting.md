# Presplitting

**The problem.** A new cluster has two ranges on five nodes. When a whole fleet reports at once, those split and move under full load, and little is saved until they have. 350 one-core servers [saved almost nothing for 100 s](level-waves.md#a-cold-start).

**The choice.** [Cut by samples of the first batches, and deal the parts over all nodes, while the writes wait.](../docs/internals/architecture.md#presplitting)

**The result.** It meets its target on 20 processes. **On 484 servers the cold start still failed.**

| 20 one-thread nodes on eight cores; 1.5 million new meters in 300 batches at once | seconds | CPU, s | failed tries | ranges |
|---|---|---|---|---|
| Without | 13.7 to 16.0 | 69 to 100 | 81 to 503 | 92 to 171 |
| With this, and [pacing by credit](pacing.md) | 9.2 to 10.2 | 32 to 35 | 295 to 327 | 87 to 90 |
| Target | 12 | 60 | | |

These are three runs each in turn, of `experiments/pacing` on an idle machine, with the data in memory. Every point was counted back. This change was not timed by itself there.
On 16 and 24 nodes, whose ranges were presplit in both builds, pacing made little difference to a cold start. The floor is the 23 s of CPU that the load once took on ranges that were already cut.
Four starved cores took over 40 s to place the ranges.

## Where the cuts come from

| option | verdict |
|---|---|
| One batch | On 1,000 nodes it has one key for each range, so the largest would be about eight times the mean (calculated). |
| Each leader samples what it is sent | It cannot know its share of the whole, and the directory would hear nothing until points had been refused. |
| An operator gives the bounds | Few would know to. |
| **Senders show one meter in 32, and leaders pool them** | With 32 keys a range, sizes are known to a fifth. A full fleet's load brings that in about a second, at any size. |

Ranges never merge, so a sample counts only if it interleaves with the one before, and the same meters are always the sampled ones. Districts, a fleet in order, and a small fleet that repeats itself all cut nothing.
A fleet of which one region comes first is cut badly, once, since the cluster is then no longer young.

## Where the parts go

**We first let each leader choose, by the balancer's own prices, at every tick.** On 20 nodes it made 2,398 moves in a minute where 260 would do, and never came to rest: all leaders went by the same reports, which were half a second old.
The usual lottery cures that by waiting seconds for each move.

So the plan names the nodes. That needs the one list that grows with the cluster. The tree gathers it only while a leader calls for it, and passes it down only towards that leader.
The same start then made 339 moves for 90 ranges, of the 337 that an even spread needs. The deal also gives a node 16 partners, where chance would give about 88, and keeps neighbours apart. So balance has nothing to mend under load.

A range moves one seat at a time, in about 0.45 s each. Moving after every split would take twelve such rounds on 1,000 nodes, and moving only at the end would put 4,500 ranges on five cores. Four splits to a round make three rounds.

## On 484 servers

One-core servers got 40 million new meters at 4 million points a second, and each batch was sent again for 60 s. That is one run.

| second | what happened |
|---|---|
| 2 | Six ranges logged plans, for 2,178 in all. |
| 2 to 35 | They dropped them and planned again, one of them 11 times. Writes were let in, and the usual rules moved over 1,600 seats. |
| 18 to 56 | There were 375 ranges. Four were unavailable at second 28. |
| 65 | There were 1,755. |
| Afterwards | **50,000 points a second were saved.** 839 batches were, and 1.64 million tries got a 503. Of offers to gatherers, 226 were saved and 74,511 had to come again. |

**The dropped plans were a bug.** A range gives up a plan when it has stood still for 15 s, and that was counted from its last split or move, even if the plan was newer. Every test had begun its load within seconds of the founding.
The stories now idle first, and failed until the plan counted as a change. We have not shown that this alone explains the 38 s with no progress.

**In a second run, a load of history by district was refused for over 60 s,** and its loaders gave up. Its meters' ids were scattered, so the directory made plans, and every large write waited for them.
Now only scattered writes send samples or wait, a client waits for 15 s in all, and a range plans once. None of this has been run at that size, where placing may take longer than 15 s, and would then end under load.

**That left the rest.** Placed ranges do not make registration fit in a write's 3.5 s on such machines, a write that runs out of time keeps none of its work, and its repeats crowd out the others. The nodes spent 19% of their CPU on parsing bodies that they then refused.
[The cold start](cold-start.md) takes that up.

Planners also had rolls of 451 to 483 nodes. Each then deals its own ring, so a node may have more than 16 partners.

## The seconds before and after the moves

On [120 servers](relay-on-120-servers.md) the first plan came after 4.2 s, and the count of ranges some 5 s after the last moves. The simulator shows both at that size, with `-cold-machines 120`.

- The roll took three beats of a second: the call went up and down, and then the names did. A young cluster now gathers them at every beat. While it is young, that costs its summit a name and an address a second for each node.
- Moves change uplinks, so the count of machines wavers between 116 and 122, and the summit made no overview until it had been steady for 3 s. While ranges are placed, it now keeps the last count if the new one is within a twentieth.
  I first did that from the first split. The few machines that were missed then led all the plans, and the cluster said for 4 to 7 s that it was not presplitting. So it waits for as many ranges as machines.

| simulated seconds, on 120 machines | first split | moves end | writes are let in |
|---|---|---|---|
| Before, seed 1 | 4 | 11 | 13 |
| With a doubled count of ranges believed at once, seed 1 | 4 | 11 | 15 |
| And the roll at hand, seeds 1 and 2 | 1, 1 | 8, 9 | 13, 12 |
| And a wavering count kept, seeds 1 to 3 | 1, 1, 1 | 8, 9, 8 | 10, 12, 10 |

The simulated writes bring all their samples at once. Real ones need about 2 s to fill a pool. The 2 to 3 s that remain after the moves are the reports' way up and down, and a new summit's wait when the first range has moved.

## Loads by district

On 485 servers [they stood still behind the directory](bugs/loads-by-district-gave-up-in-a-large-new-cluster.md). None of these options was run at that size before the choice.
**The choice was wrong:** [on 240 servers](the-largest-fleet.md#loads-by-district) such loads did better with no presplitting, so they have none again.

| option | verdict |
|---|---|
| **Sample the directory alone, in a large cluster** | The points had left the founders within 15 s by the usual rules, and the directory had not. |
| Cut the points too, at the districts that are waiting | Those say nothing of the next ones, and ranges never merge. |
| One range of the directory for each node, as for a scattered load | The cluster would no longer be young, and a scattered load that followed would find its points uncut. So it is one for two. |
| Sample only once a leader has asked for entries | Known meters would never wait. But each repeat would first take its points to a founder, which must also carry out the plan. |
| In clusters of any size | No smaller one has shown the fault, and the wait would be for nothing. |

## What else was tried

| idea | verdict |
|---|---|
| Keep five ranges a node for good, by splitting at an eighth of a machine in place of a fourteenth | Rejected. In the balancer's model a district then lay on too few machines, ranges went on multiplying with age, and a burst left steady copying. So the planned ranges split once more when they pass 512 KiB. |
| Carry a key's weight as its value | A directory entry can have none, so the directory was never cut. |
