# Pacing

**The problem.** The beat of scattered writes followed the number of nodes. So 96 idle nodes kept a write for up to 0.4 s, and twice that if a few meters were new. A small cluster gave each offer a wave of its own, at a high price in CPU.

**The choice.** A wave costs each range an entry of about 0.85 ms over its five seats. The beat is what a twentieth of the cores can afford, and a span that has credit waits for none. The rules for a quiet cluster and for the doubled beat are gone.
The doubling [has come back](cold-start.md) where there are couriers, which none of these runs had.

## Results

`experiments/pacing` ran three times for each build, in turn, on an idle machine with the data in memory. Ranges were presplit and balancing was paused. Phases lasted 5 to 20 s, so the first row's p99 is the worst of about 45 batches. Every point was counted back.

| nodes, ranges; batches a second | before: p50; p99, ms | cores | after | cores | target |
|---|---|---|---|---|---|
| 96, 432; 3 of 1,000 | 220–257; 424–435 | 3.0–3.8 | 31–42; **64–67** | 3.2–3.5 | p99 of 150: met |
| The same; 20 | 226–251; 431–453 | 3.1–4.1 | 66–75; 120–140 | **6.7–7.6** | |
| The same, with 2% new meters | 642–670; 836–858 | 4.0–4.4 | 188–198; **264–275** | 7.2–8.1 | 450: met, at this rate |
| 24, 108; 128, with 2% new meters | 134–143; 234–238 | 1.6–1.8 | 73–75; 117–121 | 2.9–3.3 | |
| 16, 72; 20 | 8–9; 24–35 | 1.2–1.3 | 41–45; 85–92 | 1.13–1.25 | Twice the 0.54–0.63 of district batches: just missed, at 2.0 to 2.1 |
| 6 of eight threads, about 50; 80 of 5,000 | 24–37; 112–156 | 6.2–6.4 | 33–36; 79–137 | 4.6–5.0 | |

The 96 had 16 cores and the others eight. The last row is the writes of the job `calm`, which was not run whole. Its targets were 0.65 of the CPU and a median of 30 ms, and these figures **miss both.**
The changes were not timed apart. The first row is all credit, the second the shorter beat, and the third adds the end of doubling.

**Waves take what they are allowed.** The second row spends 4% of each node's core to wait a third as long. A smaller share would reverse that trade.

| rule | why it stays |
|---|---|
| A wave leaves when all recent senders have come. | A lone importer would save one batch a beat. Writes that never overlap look the same, so the rule is off for two beats in every 2 s, and they then do overlap. |
| Waves thin out while ranges are slow. | It is the only word that a gatherer has of other machines' cores. A wave with 1,024 points a range no longer waits for that, since a larger one would only be slower still. |
| With couriers the beat is 0.4 s. | At 0.2 s, 1,000 modelled servers with 4.5 ranges each had a calm p99 of 0.9 to 1.1 s, against 1.2 to 1.6. But they did not recover from seven deaths, and with eight ranges each they collapsed before any death. **So 0.8 s is missed.** |

## Credit goes from small clusters

Credit allows one wave a beat, so a steady load had none. A calm write waited half a beat, however idle the cores were. Without couriers, a wave now leaves at once while half of the gatherer's cores are idle and its ranges answer within half a beat.
If one is out, the next leaves when that is half answered. Otherwise it leaves at the beat. The idle share now counts only the cores that a node may use, since pinned nodes took the rest of the machine for their own.

Each build ran three times, in turn, on a machine that ran nothing else. Batches had 1,500 known meters of 400 feeders, and each rate lasted 10 s. There were 119 to 148 ranges.

| nodes; cores; batches a second | credit: p50; p99, ms | cores | now | cores |
|---|---|---|---|---|
| 6; 8; 10 | 12–14; 35–43 | 0.9–1.1 | 12–13; 27–40 | 1.0–1.1 |
| 6; 8; 80 | 40–42; 68–69 | 1.9–2.0 | **14–18;** 66–72 | **3.6–3.7** |
| 6; 8; 200 | 43; 72–73 | 2.4–2.5 | 30–32; 70–78 | 4.2–4.3 |
| 10; 3; 40 | 131–142; 468–615 | 0.8–1.0 | 84–112; 265–323 | 1.5–1.6 |
| 10; 3; 100 | 139–148; 240–271 | 1.0–1.1 | 107–139; **274–299** | 1.5–1.6 |
| 10; 3; 300 | 169–182; 291–298 | 1.7–1.9 | 174–190; 287–328 | 1.8–2.1 |

Waves take what they are allowed, which is now half of the cores. The target of 15 ms at 80 a second is met in one run of three.

**On saturated nodes no gain shows.** An earlier trial had credit save 30% fewer batches. Here the runs of one build differ twofold, and cells are the batches saved in each.

| nodes; cores; batches offered | credit | now |
|---|---|---|
| 10; 1; 1,500 | 461, 201, 223 | 153, 249, 414 |
| 10; 1; 4,000 | 482, 428, 855 | 330, 418, 711 |
| 10; 2; 4,000 | 2,936, 2,308, 3,071 | 1,865, 2,401, 3,861 |
| 10; 2; 9,000 | 2,005, 2,426, 4,474 | 1,956, 3,506, 3,544 |

The worst run of each row is the new build's. In that run the host kept the machine waiting longest.

**Beside 0.5.0,** in three more runs in turn, of which the last two had a noisy host. The ten nodes had 119 to 122 ranges, and 132 to 156 under 0.5.0, which counts against it.

| | 0.5.0 | now |
|---|---|---|
| Six nodes at 80 a second: median, ms | 14, 35, 26 | 17, 51, 39 |
| Their cores | 4.5, 5.3, 5.3 | 3.8, 4.1, 4.3 |
| Ten nodes on two cores: saved of 4,000 | 3,213, 3,463, 1,164 | 3,991, 4,000, 796 |
| Saved of 9,000 | 4,171, 4,650, 1,291 | 5,023, 3,150, 1,031 |

## Slack

`experiments/gathering/fleet` modelled 1,000 servers at 800 batches a second, of which a gatherer, a courier and five others die. Cells are batches a second in the next 5 s, in one run each.

| as each change was added | eight ranges a node | 4.5 |
|---|---|---|
| Before | 95, and 74 in the 5 s after | 787 |
| A successor has no other duty. | 91, and 455 after | |
| A write begins without the tickets of a few silent gatherers. This row and the next have credit too. | 94 | 811 |
| A parcel has a frame every 0.6 s, so that nobody need send Hellos. | 110 | |
| Recalls leave a courier four times a beat, in place of at once. | not run | |

**The target of 720 is missed with eight ranges a node,** which a cluster has once it has grown. With 4.5 it was met already. The model's test holds 200 servers with 4.5 ranges each to it.

Each change ended the waste that it was aimed at. Requests for tickets fell from 24,000 a second to under 5,000, and Hellos from 3,000 to about 100.
**What stands in the way is the cold successor.** It must find and dial 90 ranges before it can recall anything, and is saturated meanwhile. The points then come again, and reach the 3.5 s after which their writes fail.
A successor that is kept warm has not been tried, nor have relayed points that may only add.

## Lines with no feeder

One such line in 1,000 took five nodes from 0.20 to 0.53 cores, and a batch's median from 3 to 14 ms (20 district batches of 2,000 a second; one run of 3 s). This is **not mended, and not profiled.** By the code, those lines are of meters that do have a feeder:

- One line makes its whole batch ask the directory and the keepers who holds that reading, and takes every series key of the batch apart twice.
- The meter then has two joined feeders, its own and the empty one. Each change between them takes the turn, with a registration and a yield.
