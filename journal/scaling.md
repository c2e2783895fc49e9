# Scaling

We meant to run 25, 100 and 200 one-core machines with TLS, and then the whole utility on 1,000. No machines could be had. All of this comes from rehearsing
those runs with processes on six shared cores. The figures are in [docs/scaling.md](../docs/scaling.md).

## What broke as the cluster grew

| what | why it grows | what replaced it |
|---|---|---|
| A client that fell behind stayed behind | Its limits on dials were for each node | One pace over all nodes; see below |
| Witnesses moved for minutes after bytes were even | More machines offer more slightly better ties | [A margin for ties](placement.md#partners) |
| A scattered batch costs five times as much at 100 nodes as at 25 | One entry for each range touched | Nothing yet; see below |
| The benchmark sent every query for the busiest key from one driver | That key's share does not fall with the number of drivers | `--whole-fleet` |
| Its scattered batches would have reached only 135 feeders | Each of 200 drivers owned that many, which would have hidden the third row | Meters are dealt out one by one |
| All drivers loaded history through one range | They swept the keys in step, as one moving tail | Each begins at its own place |

The last three were found by reading, before they could spoil a run.

## Handshakes

A call takes a connection, and a client dials when its calls to a node pile up. That was paced for each node, with a slow node in mind. But a client that is itself
behind finds every node slow. In one such collapse, dials were 17% of its profile. We stopped a one-core client of 100 nodes for a second, at 600 queries a second, five times each in turn:

| | most connections | its CPU, ms a query | runs with failed queries |
|---|---|---|---|
| a pace for each node | 1,052 to 4,931 | 0.87 to 1.97 | 2 |
| **and one over all nodes, beyond two connections each** | 520 to 708 | 0.77 to 0.85 | 0 |

It is no cure for too little CPU. From a cold start at 400 to 800 a second, two runs of six had failures either way, and at 25 nodes the two hardly differ. We feared that it would
starve scattered writes, which call every node at once. With 32 of those on 60 nodes it raised the rate from 3 batches a second to 8 and 10.

A limit on handshakes at once, in place of a rate, was weighed and not built: a few dials to a frozen machine would hold every slot for seconds.
A node still has no such limit over all its clients.

## Scattered batches: missed

Entries, not points, are the cost: 50,000 scattered points cost 341 ms where 1,000 cost 289. We had hoped that a busy leader would merge pieces enough to hide this.
At 25 nodes, 32 writers cut the syncs to a quarter but the CPU only by a third. At 100 they raised the CPU from 289 to 720 ms, and the driver's from 14 to 130. We suspect, and have not traced, that each piece
goes to the other four seats once its leader has been silent for 300 ms, which is right for a dead leader and wrong when all are slow.

The cost has a ceiling, at one entry a point, but reaches it only once ranges outnumber a batch's points. Until then it grows with the cluster. Neither way out is built:

- **Relays.** A collector cuts its batch into √R stretches of the R ranges, and a relay for each stretch merges many collectors' points. That adds a hop, and retries must stay at-most-once for each writer through the merge.
- **Waiting at the leader.** With 70,000 ranges each gets 57 points a second. Holding them for 100 ms makes entries of six, but leaves the calls, and spends 40% of the time that a write is allowed.

## A wrong guess

We expected 400 loaders to overwhelm the five founders of a new cluster. Twenty nodes took a million meters and their history in 20 s, with no loader giving up, and a founder peaked at 750 MB.
But the cluster had only 15 ranges by then, where ten loaders had left about 180 on earlier code: splits wait behind the load. Whether 40 times that data spreads in time is not known.

## Still open

- The outage's busiest feeder takes 5,800 queries a second, and another takes its place every 5 s. Five one-core keepers cannot serve that.
- A founder's idle memory. At 100 nodes one had 45 MB where the median had 34. Both count 20 MB of the program's own file. The difference was in the heap, with 11 MB of spans
  in use for 4.5 MB of objects, against 5.3 for 3.3. So it looks like fragmentation and not a leak. It is not mended.
