# Presplitting

**The problem.** A new cluster has two ranges on five nodes. When a whole fleet reports at once, those split and move under full load, and little is saved until they have. 350 one-core servers [saved almost nothing for 100 s](level-waves.md#a-cold-start).

**The choice.** [Cut by samples of the first batches, and deal the parts over all nodes, while the writes wait.](../docs/internals/architecture.md#presplitting)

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

## What else was tried

| idea | verdict |
|---|---|
| Keep five ranges a node for good, by splitting at an eighth of a machine in place of a fourteenth | Rejected. In the balancer's model a district then lay on too few machines, ranges went on multiplying with age, and a burst left steady copying. So the planned ranges split once more when they pass 512 KiB. |
| Carry a key's weight as its value | A directory entry can have none, so the directory was never cut. |
