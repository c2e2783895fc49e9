# Gathered writes

This is the design as first built. [Receipts](receipts.md) have since ended its unknown outcomes, and [real networks](waves-on-real-networks.md) changed its tickets and spans.

## The problem

Queues are partitioned by meter, so each batch is scattered over all keys. [Bundles and a slower wave](scattered-writes.md) had bounded envelopes and syncs, but not pieces or calls.
On 16 servers none of 32,000 such batches was acknowledged, and a quarter of the CPU went in placing and sending pieces. On 3,000 machines a piece would hold one point.

## The roofline

*Calculated*, for batches of 5,000, a second on each machine. A call is three packets. Heartbeats add 300 to 400 packets in the larger clusters, whatever is written.

| machines | 16 | 100 | 1,000 | 3,000 |
|---|---|---|---|---|
| Points; ranges in all | 250,000; 250 | 1,333; 600 | 1,333; 6,000 | 1,333; 70,000 |
| Districts: calls, pieces and entries alike | 100 | 0.5 | 0.5 | 0.5 |
| Direct: calls; pieces; entries | 800; 12,500; 195 | 27; 160; 75 | 265; 905; 75 | 650; 1,290; 290 |
| Through partners: calls, with the same pieces | 50 | 1 | 13 | 40 |
| Gathered: calls; pieces and entries alike | 1,010; 490 | 19; 15 | 35; 15 | 124; 58 |
| Packets sent: direct; gathered | 3,000; 4,500 | 610; 170 | 1,300; 215 | 3,500; 670 |
| Spans; calls in and out at a gatherer | 8; 2,000 | 13; 150 | 39; 890 | 133; 2,800 |

With a wait under half a second, no design can have under two entries a second for each range. Gathering has 2.5. With 16 machines only pieces matter.

## Two designs

**Gathering down the tree** is in [the architecture](../docs/internals/architecture.md#scattered-writes). **Through partners,** a client calls a few machines that between them are partners of every leader,
and its pieces ride in the envelopes that those send anyway. Pieces keep their own writers, so no promise is touched.

Both ran [in the simulator](../experiments/gathering), with real nodes and clients, the rates above, six ranges a machine and a client for every five. One run each, of four seconds. Counts are a second on each machine.

| 100 machines; 300 | calls | at the busiest | pieces | entries | envelopes | syncs | p99, ms |
|---|---|---|---|---|---|---|---|
| Districts | 1; 1 | 4; 4 | 0.5; 0.6 | 0.5; 0.5 | 313; 411 | 3; 3 | 10; 10 |
| Direct, with no bundles | 26; 81 | 25; 81 | 153; 457 | 95; 75 | 844; 865 | 18; 14 | 86; 90 |
| Through partners | **1; 3** | 29; 81 | 174; 450 | 64; 52 | 682; 770 | 46; 13 | 445; 449 |
| Gathered | 19; 25 | 74; 187 | **15; 15** | **15; 15** | **422; 521** | **7; 7** | 407; 407 |

No write failed. The simulator charges nothing for a piece as such, which flatters the middle rows' waits.

Partners win on calls alone. Every client must still know every range and a recent entry of each, and also who is whose partner, which the prototype was simply told.
Pieces come with heartbeats, out of step, so they share few entries and syncs. A slower wave at the leaders would mend that, as a third wait. Nothing would mend the pieces, which are what filled the 16 servers.

## Keeping the promises

| idea | verdict |
|---|---|
| A gathered point may only add, and never change a value. | Rejected. The leader would read its store for each point, and a repeat could still bring back a deleted one. |
| The entry lists each member for the retry table. | Rejected. That is a cost for each batch in each range again, on five seats. |
| The gatherer retries as a client does. | Wrong, by the model. A retry says that the sender is still there. |
| A ticket names the wave before the points are sent. | Chosen. It costs a call, and changes nothing that is stored. |

We first took a wave's row in the retry table for proof that a member's points were saved. But its offer may never have arrived. So the row is only a limit, under which writing again is right either way.
The price is an unknown outcome where a direct write would have had an answer: a wave goes unanswered, and its keys have been written since, or a new leader cannot tell.
In one fault run that befell 17 of 45,549 writes, of which some 4,000 were gathered volleys that each correct a contended key.

The model holds in all of its 17,422,122 states, and each of six rules is needed. It has one key and two waves, and no splits, registrations or turns. The simulator has those, and
found [a write that starved itself](bugs/write-takes-its-own-turns.md), which was older than gathering.

## Results

`meterlab ops writes --via line --batch 5000` on an idle 32-core machine, over loopback with no TLS, and with data in memory. Cells give the spread of three rounds of 2 to 4 s in one run.
Ranges were made small with `--split-bytes`, so they went on splitting, which is in every figure. Direct is b968cdaa's parent with gathering off, and b994b873 for 100 nodes.

| | | server CPU against districts' | p99, ms | failed |
|---|---|---|---|---|
| 16 nodes, 4 million meters in 205 ranges, 4 million points a second | direct, two rounds | 2.0 to 3.2, at half the rate | 2,507 to 2,763 | 1 to 11% |
| | gathered | 1.4 to **1.8**, on **16.5 to 17** cores | 188 to **279** | none |
| 5 nodes, 200 ranges, 64 closed loops | direct | 3.6 to 5.7 | 604 to 1,096 | none |
| | gathered | **2.1 to 2.4** | 237 to 275 | none |
| 100 one-thread nodes, 1,333 points a second each | direct, two rounds | 2.2 to 2.4 | 1,008 to 3,252 | 0 to 12% |
| | gathered, at d9c33efc: three runs of two rounds | 1.4 to 1.6, and once **2.3** | 505 to 627 | none |

The targets were 1.5, 250 ms and 16 cores for the first rows, and 2 and 1 s for the last. The 100 nodes were still spreading, and took 9 to 12 cores with districts. Gathering added about 4, so at rest the ratio will be worse.
**Thousands of ranges are not measured.** With 2,152 on five nodes and six crowded cores, no scattered write was saved, and most district ones failed too. With 3,802 on the idle machine the run did not finish in its time.

What is left is mostly for each point. In a profile of the five nodes, on a busy machine, heads took 18%, nearly all in finding series that are not neighbours, and asking whether meters are known 5%.
Waves took 14%, of which 6 went in telling each member which of its points were turned back, mostly by ranges that had just split. Offering took 4%, and the loop 18%. An offer is encoded, checked, decoded, sorted and encoded again, where a merge of the encoded runs would do.

Single runs on six shared cores: lines with no feeder cost 1.1 times those with one. With 2 million meters, 2% of them new, and two of six nodes killed, two of 600 batches were sent again,
none failed for good, and 12 million points were read back right. Its p99 before the kills was 2.5 s, and 0.6 and 1.2 s in two more runs, all on a crowded machine. With 60% new and more room it was 182 ms.
At twice capacity 65 to 75% as much was saved as at capacity, while the driver took a fifth of the cores.

## Smaller steps

- **Placing pieces.** `BenchmarkPlacing` with 2,000 ranges took 3.1 to 3.5 µs of CPU a piece, in three runs on a busy machine. Cutting new pieces in place made that about 3.1, and took a quarter off the bytes allocated.
  One update of the cache for each answer gave 2.8 to 3.4, which is noise. Half is encoding. No such tuning could have been enough.
- **A wave's pieces skip the leaders' slower wave and the bundles.** On 100 simulated machines that took the p50 from 242 to 200 ms, and syncs from 15 to 7 a second, since all waves leave at one beat of the clock.
- **Searching a wave only for unsaved points** took that 6% to 2.6%, in one profile each. The results above are from before it.
- **New meters with no feeder** first went back to their senders. A registration looks up all that a sender would, once a range that may lack rows asks for every meter.
- **Bundles and the slower wave stay,** for wide writes that cannot be gathered: directory entries, checked corrections, restores, and whatever a dead gatherer held.

## Wrong guesses

- The sketch had a span's ranges on 100 machines. The balancer drives neighbours apart, so a gatherer makes nearly a call for each range, and there must be more spans than 30.
- A wave took calls that stood in line for a sign of a busy leader, and kept their points for 3 s. They also do that for a silent one, so a gatherer that was cut off failed writes. The leader must now have answered lately.
- We expected pieces to be nearly all of the difference from districts. With pieces of hundreds of points, a scattered point still costs about twice as much.

## What only many machines can answer

- Whether a one-core gatherer bears 890 calls and 34,000 points a second where a packet costs 100 µs. Spans follow random levels, so the largest has two or three times the mean.
  Every gatherer hears from every batch, so more spans do not help that. At 3,000 machines it needs a second core, or a second level of gatherers.
- Whether waves that all leave together hurt the queries' p99.
