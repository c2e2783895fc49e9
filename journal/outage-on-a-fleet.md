# An outage on hundreds of small machines

## The problem

On [210 and 350 one-core servers](separate-machines.md#with-couriers), 3 to 6% of an outage's queries were on time, and nine in ten scattered batches were given up. Each machine's counters, from 10 to 35 s into the burst, showed where the cores went.

| | 210 servers, 89 small drivers | 350 servers, ten large drivers |
|---|---|---|
| A median server's core: calm; in the burst | 36%; 65% | 46%; 61% |
| The full servers | About twelve. Each refused 1,100 to 1,800 calls a second, and answered 400 to 600. | Mostly couriers and gatherers, with under 100 follows a second |
| Peers' messages added for each follow | | Six |
| Drivers | All at their hosts' limit, with about 1,050 calls a second each | At it too, with 5.4 cores in the program itself |
| Copies | Still being fetched after 40 s | Fetched within 20 s |

Fits across the machines put a call at 0.2 to 0.4 ms, a peer's message and its answer at 0.2, and a megabyte at 2.5. **So a refusal costs nearly as much as an answer,** and it is repeated.
Windows could not bound that: 89 clients with four places in each of three classes are a thousand calls.

## The roofline

A host allows about 68% of a core, so a server has some 30 points to spare, or 2,000 messages a second.

| | messages |
|---|---|
| A query by meter, the plain way: a peek, two scans and two checks | 14 |
| The burst's 38,000 of those a second | 4,000 a second at each server, or twice what it can spare |
| The hottest range, if each of 89 clients asks every 30 ms | 5,900 a second, and 600 for three keepers' checks. That is all that those three have. |
| The same, every 100 ms | 800 at each keeper |

So the start must avoid the plain way. After it, clients that call keepers directly cannot all have the hottest ranges within 100 ms, though they can have them within 200.

## The model

`go run ./experiments/burst/fleet` has real clients, read checks and queues, ranges that only answer, and those prices. Writes are a steady load, with a few timed **pieces** for one range each.
With the old code it served 85% of the burst on 210 servers and had 11% on time, with 34,000 follows and 40,000 scans a second. The real figures were 82 to 90%, 4%, 27,000 and 34,000. On 70 servers it had 85 to 91% on time, and they had 83 to 96%.
It made a twentieth of the real refusals, since its excess waits in the network.

## What each change gained

These are **modelled,** one run each, and each row adds to the last. The figures are from 6 to 8 s into the burst.

| 210 servers, 89 clients | served | on time | a piece's p99, ms |
|---|---|---|---|
| Before | 86% | 15% | 4,406 |
| Keepers ask for [pauses](../docs/internals/architecture.md#following), and refuse no follow. | 99.2% | 52% | 2,569 |
| Only scouts go the plain way at the start. | all | 73% | 90 |
| A range is checked by one keeper where that will do. On 350 servers this took 78% on time to 81. | all | 74% | 90 |
| Scans have pauses too. | all | 75% | 51 |
| Clients turn first to keepers with short pauses. | all | 79% | 67 |
| Busy keepers gather for twice as long, which saves a fifth of the checks. | all | 82% | 69 |
| Fills and scouts that wait for one keeper hold up no others. The model's queue was also made harsher. | all | 84% | 40 |

The last row is for a cluster that is already full. On 100 such servers it took the first two seconds from 85% served to 97%. On 70 servers 96% are on time, and on 350 about 83%. On 35, four seeds of five have over 99.6%, and one 95.5.

Pauses for scans matter where copies cannot help:

| | without | with |
|---|---|---|
| Ten servers, 150 clients, and twice the plain queries that they can serve | 12% served, and pieces take over 5 s | 50% after 8 s, and 0.2 s |
| The burst on 70 servers from 300 small clients | 40% served after 8 s, and falling | 72%, and stuck |
| The same, once clients leave a silent node alone | | 99.7% after 14 s |

A node that is seconds behind is never heard to ask for a pause, since its callers have given up by then. That is why the last row was needed.

## On 210 servers

Each row is **one run** with 89 one-core drivers, which the benchmark calls void, since they fell behind. The middle two had the same machines. No checked answer was wrong.

| reads | writes | served, in each 10 s | on time | batches given up in the burst |
|---|---|---|---|---|
| The first three changes | A first repair, which had collapsed before the burst | 38%, 49%, 58%, 63% | 8%, 6%, 5%, 4% | 76% |
| Old | [Mended](couriers.md) | 89%, 83%, 78%, 79% | 10%, 4%, 1%, 1% | 55% |
| All the changes | Old, and collapsed before the burst | 89%, then 99.9% | 11%, 31%, 27%, 24% | 38% |
| **All the changes** | **Mended** | 90%, 99.5%, 99.98%, 99.8% | 14%, 52%, 56%, 49% | **None,** and 61 of 9,700 were sent again |

The first run made things worse. Each client's four fills waited for the same few full nodes, which still refused 17,000 scans a second. So it made under four copies a second, and the queries in line behind its scouts failed. The model had not shown that.

**The collapse is gone, but the target of 99% on time is missed by far,** and the model's 83% was too kind. After ten seconds the median wait was 0.1 s, and the p99 0.6 to 0.9 s.
A median server was then 52% busy, and answered 300 follows a second in 28 ms each. Nineteen servers, of which eleven were gatherers or couriers, asked for pauses of over 0.3 s. The median driver was 57% busy, and the slowest were at their limit.
In the first seconds nearly every driver was at its limit, fetching some 20 copies a second.

## On large machines

`experiments/burst/run.sh`, as in [the whole burst](burst.md#one-drivers-share-with-the-whole-outage), on an idle 32-core machine. Three runs each, in turn:

| | on time in the first 5 s | their p99, ms | p99 in the next 5 s | CPU-seconds of the whole run |
|---|---|---|---|---|
| Before | 94%, 95%, 79% | 192, 196, 339 | 13 to 17 | 518, 514, 594 |
| After | 92%, 84%, 91% | **595, 761, 564** | 12 to 13 | 494, 494, 525 |

Where the plain way has room, the line behind the scouts makes the first second's slowest queries three times as slow. We gave that up for the fleet.

## A client at its CPU limit

On 16 servers and 16 drivers of eight cores, two drivers collapsed at the burst's start and stayed so. Commit 95adf3b did the same on one, so the bug was old.
Nothing bounded the queries that waited for copies, and one driver's fills fell from 273 in 10 s to none. Shedding never began, since it went by queries that had been let go. In the old code's profile, 70% of such a driver went in moving goroutines' stacks.

Now, while over 4,096 wait, a feeder whose line stands takes no more. These are one run each, on the same machines, and two servers were killed for the fourth 10 s:

| | served, in each 10 s | on time | writes failed |
|---|---|---|---|
| 95adf3b | 56%, 89%, 97%, 96%, 93% | 2%, 61%, 92%, 70%, 67% | 9,206 |
| b25f45da | 65%, 86%, 89%, 91%, 91% | 8%, 73%, 89%, 80%, 74% | 5,192 |
| With the bound | 78%, 99%, 99%, 99%, 98% | 27%, 86%, 86%, **62%, 63%** | none |

We do not know why fewer were on time after the kill. One driver was late throughout, and all three runs are far worse than 96ca10a's on other machines.

## Towards 700 servers

A small client then has the same queries for 533 feeders, which need about 490 MB. It allowed them 256 MiB, so a small machine's default is now a sixth of its memory.
It also had too few queries for any one district to count as stricken. Counting by regions too, a modelled client of idle servers had 412 copies after 4 s, where it had 162.
With 299 such clients, the model then served 95% after 12 s, and 21% on time, and a piece's p99 was 1.4 s. It was already saturating some servers in the calm, just after its start. No real run had that size.

## What was not built

| option | why not |
|---|---|
| Relays that merge many clients' waves | One that hears all clients, or calls all keepers, has over 4,000 messages a second. A grid of 48 would save about a third of the servers' messages, by calculation, and add a hop and a wait to a budget that has room for neither. It would also cut a small client's calls to a third. A [gateway](gateway.md) beside the readers is such a relay. |
| Waves and checks at beats of the time of day | In the model, with perfect clocks, 83% on time became 87. [The patch](../experiments/burst/beats.patch) is kept. |
| Waves 40 ms apart; a slow peer asked last for 0.5 s, and not 0.1 | No gain in the model |
| Leaving alone a keeper whose pause is three times the shortest | No gain for writes, and 79% on time |
| More calls for an idle core, or fewer for a busy one | 77 and 79% on time |
| [Skipping the directory](skipping-the-directory.md), whose ranges have most of the checks | It still costs service. |

## What is left

- A gateway's queries have passed its door, and so are never held back as scouts.
- Every waiting query also waits on one channel of its client's. Locks in the runtime took a twentieth of a collapsing driver, and that may be why.
- A pause is at most a second, so a full node still hears from each client that often.
- A throng is counted by its addresses. Clients behind one address count once.
- A machine that is busy with other work asks for pauses too.

## Wrong guesses

- We suspected that hot ranges were not spread soon enough. The stricken ones already lay on half of the machines, and the directory on nearly all.
- We first raced scans that were still waiting for their turn. Each race took another turn, and nine queries needed a second.
