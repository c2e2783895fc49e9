# HTTP under load

## The problem

The gateway counted requests: 1,024 writes and 256 queries, whatever the node's speed. So slow nodes did each write's work and then timed it out, slow readers ran a node
out of memory, and one user with 4,200 idle connections or 32 wide queries shut the others out. [The results](earlier-figures.md#overload) show the last three mended, and **floods not**.

## The parts

| part | what it gained by itself |
|---|---|
| Idle connections make room, and the limit follows memory and files | Beside 4,200 idle connections, 85 of 200 new ones had been refused. Now none is. |
| Memory is lent by bytes, and vast requests leave a quarter | 250 slow readers take 1.9 GiB of a budget of 8, and 275 MiB of one of 1 GiB. |
| Turns at the cores, falling to bulk after 5 ms | Beside 32 queries for everything no request fails, where two thirds of small reads did. Not measured apart from the memory's change. |
| A vast query's calls are bulk at once, outside the line of queries | Beside slow readers, one run of two had refused 27 reads, and none of three did afterwards. With a budget of 1 GiB on a busy machine, one read still was. |
| The door shuts only for a crowd of over 64 | With a wait of 50 ms alone, a fault run had a read refused at a light load. A Go client would have hidden that. |
| A gateway's windows stay 32 wide | Six nodes on one quiet core, at twice capacity: reads served 110 to 158% of what closed loops got, against 79 to 107%. Writes served 16 to 84% against 25 to 34%, which shows nothing. |
| Large writes go in parts of 2 MiB, not 8; gzip's stated size is taken at once | Nothing that we could measure. |

The code grew by about 430 lines, where it should have shrunk. Six limits on counts went, and the budget, classes, handshakes and idle list came.

## A refusal is not cheap

Through net/http a refusal costs a busy node 42 µs, 83 µs with a body of 48 KB to drop, and 116 µs on a new connection. A write of 1,000 points costs the cluster 1.5 to 2 ms, so the ratio r is a twentieth.
If k times capacity is offered and each failure is tried three times, at most (1 - 3kr) / (1 - 3r) of capacity is served: 82% at twice, 29% at five times, and nothing from seven.
So 90% and prompt refusals cannot both be had from senders who retry at once. Refusals also run outside the queue, ahead of nobody and behind nobody, so a flood of them delays peers' messages, and leaders are lost.

We tried letting all other work run after each refusal, or each eighth (experiments/http-refusals). Three runs each:

| served, at twice capacity; at five times | prompt | giving way |
|---|---|---|
| Six nodes on one quiet core, reads, % of closed loops | 110 to 158; 18 to 81 | 94 to 153; 62 to 70 |
| The same, writes | 16 to 84; 6 to 12 | 31 to 90; 14 to 33 |
| Their refusals' p99 at twice, s | 0.11 to 0.21 | 2.1 to 5.0 |
| A core for each node, writes, % of peak (after each eighth; the driver fell behind) | 55 to 58; 39 to 57 | 47 to 52; 25 to 49 |

It helps starved nodes and not others, and refusals then take seconds, which makes senders open more connections. It was not shipped.
We also suspected the door's half second of patience. With five nodes on two cores at five times capacity, it served 3 to 14% of peak reads, against 6 to 24% for a door that shuts at once (six runs each),
and 7 to 42% of writes against 8 to 34% (seven). So both collapse.
What is left to try is to stop accepting connections while refusals take over a tenth of the cores, so that the kernel sheds for nothing, with another way in for peers.

## One user beside others

Nobody fails now, but p99 rises 3 to 50 times from about 7 ms, against an aim of twice. The runs were 12 s, so the flood's first second is all of the p99. We suspect, and have not shown,
that this second goes on fresh memory and on accepting connections, neither of which takes a turn. A request also needs several looks at the network, and each waits 1 to 10 ms behind bulk work on a lone core.

## Short queries beside long Arrow answers

Nodes that serve Arrow themselves make some calm queries late. Five nodes shared three cores of a crowded machine, with `meterlab bench --mix daily --read-via arrow --fleet-history 10m --past-hours 1 --long-meters 8`.

| queries a second; one run each | 180 | 500 |
|---|---|---|
| The nodes' cores in use | 0.9 | 1.8 to 2.3 |
| A meter's hour, p50 and p99, ms | 1.5; 70 | 5 to 9; 44 to 76 |
| Within 25 ms and 50 a million points | 99% | 82 to 95% |
| Within 100 ms and 150 a million | all | 99.9% |

At 500 a query cost the nodes 3.5 ms. Writing to sockets was 37% of that, filling and framing batches 13%, reading points 10%, the loop and peers 15%, and Go's scheduler 6%.
The mean answer has 2.4 MB, so the socket alone needs about 1.3 ms. **The path is within three times its floor, and only fewer bytes would move that.** [The Python package](python.md) sends blocks.

Each node's turns put short work first, but five nodes each believe that they have all the cores, and the kernel knows nothing of their classes. The first seconds after loading are worst, when compaction takes a further 15%.
We had long answers give way to other threads before each piece, as analysis does (`Turn.YieldOften`). On two cores at 200 a second, three seeds in turn had 91, 92 and 93% within the tighter bound before, and **85, 88 and 71%** after.
The yields cost 10 to 15% more CPU. It was not kept. A node with its own cores has not been measured for this.

## Writes as line protocol

`perf` on five nodes with 16 writers of 1,000, on a busy machine, gave 2,600 ns a point: parsing 7%, sorting and calling 9%, net/http 6%, and the replicated write the rest. Work that grows with the points,
from parsing to three heads, is alone about 760 ns, which is the whole of what twice the peer allows. The profile is flat, and nothing was changed for it.
