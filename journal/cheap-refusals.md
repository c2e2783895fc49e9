# Cheap refusals

## The problem

After [one admission](one-admission.md), starved nodes served a fifth to a third of their capacity in a large flood over HTTP. On separate machines, a gateway with TLS failed 35% of the writes beside a flood of reads, with broken connections.

A profile showed new connections. Refusals were held back to slow their senders, but a sender who does not wait for answers opens a connection for each request that is held.
A new connection with its refusal cost about 150 µs on a starved core, and a small read about 1,200. The failed writes were handshakes, which were closed once they had waited 50 ms.

## The limit

If a refusal costs r of a request, at most (1 - 10r) / (1 - r) of capacity is served at ten times. For 90%, r must be a ninetieth.
The cheapest refusal that we could make is a read and a write on an open connection. It took 36 to 45 µs for a query, and 60 for a write of 48 KB, mostly in the kernel, which on loopback also does the sender's receiving.
So r is about a twenty-fifth, and **about 60% is the most that answering can leave.** Senders who try twice more at once leave nothing.

## The options

| option | outcome |
|---|---|
| Hold refusals back, and shun new connections (before) | Best for a sender with a bounded pool. Others get a connection for each request. |
| Refuse at once through net/http | 22% served, as before (one run). The refusals fell behind, and the connections came all the same. |
| **Refuse by the first bytes, above TLS, and keep the connection** | Chosen. It needs a second, small parser, which a fuzzer holds to net/http's. |
| Stop accepting, so that the kernel sheds | Not built. It would drop collectors' and peers' connections too. Go's client also hands a free connection to its oldest request, which then has no time left. |

A sender who tries again at once is still slowed only by waiting. The port tells the two kinds apart by what holding does: each new connection earns 1,000 prompt refusals, and otherwise one is held for a second.

## Results

`meterlab overload flood --via http --nodes 5 --times 2,10 --phase 10s --retries 0`, with five nodes on one core, a gateway on another, and 20 writes a second beside reads.
Five floods ran at once on a quiet machine, three times for each commit in turn. Cells are the percent of the run's best rate. No leader was lost, and no answer was wrong.

| | before (3a4c45de): twice | "ten times" | offered | writes failed | bd2d42b3: twice | ten times | offered | writes failed |
|---|---|---|---|---|---|---|---|---|
| Reads at nodes | 100, 100, 100 | 39, 50, 29 | 3.7 to 5.9 | 3, 0, 0 | 100, 100, 100 | 53, 42, 44 | 10 | 0, 0, 0 |
| The same with TLS | 83, 100, 100 | 34, 25, 21 | 4.2 to 4.7 | 1, 1, 1 | 100, 100, 100 | 26, 22, 24 | 10 | 0, 0, 0 |
| Writes at nodes | 74, 100, 76 | 25, 36, 32 | 5.9 to 8.9 | | 73, 100, 88 | 35, 58, 45 | 10 | |
| Writes at a gateway | 100, 71, 64 | 73, 66, 40 | 3.7 to 6.2 | | 68, 72, 56 | 56, 40, 63 | 4.4 to 5.3 | |
| Reads at a gateway, with TLS | 80, 100, 89 | 63, 39, 53 | 4.2 to 5.1 | 18, 24, 6 | **38, 100, 32** | **3, 4, 6** | 2.2 | **130, 132, 98** |

The driver holds 12,000 requests at most, so held refusals used to halve what it offered. After ten times, nodes were normal in 1 to 4 s, where they had taken from 2.75 to over 5.

**The last row was a regression,** with three causes.

- No handshake was closed any more. The sender then queued requests behind its dials until each had no time left, and a request that timed out took its connection with it. A handshake is now closed after 0.5 s in a crowd.
- Refusals through net/http were still held, by their pace and by their route's line. There is about one for each request that is served, so they filled the limit of connections.
- The gateway's sorting of SQL from HTTP accepted faster than net/http took over.

With only the first mended, on a machine that its host starved, that row had 100% at twice and 7 to 15% at ten times, and 138 to 214 writes failed. Closing after 50 ms was no better there, and at nodes it failed 38 to 134 writes against 22 to 39, and once lost four leaders.
Without TLS a gateway then served 18 to 40%, and failed 39 to 83 writes. With all three mended (ea9aa793) there are only single runs on a busy machine, whose driver was short of cores:

| five times, for 6 s | before: served; offered; writes failed | after, in two runs |
|---|---|---|
| Reads at a gateway | 92%; 2.9; 0 | 55%; 4.1; 0, and 86%; 3.5; 0 |
| The same with TLS | 60%; 2.3; 38 | 28%; 3.3; 19, and 32%; 3.6; 3 |
| Reads at nodes, at ten times | | 68%; 10; 0 (one run) |

So **a gateway with TLS fails fewer writes than before, and serves fewer reads.** No change was measured apart from the others.

## Wrong guesses

- **That refusals should have a bounded share of the cores.** Slowing them brought more connections, which cost more. Without the bound, 53% were served against 35% (one run each).
- **That yielding after each batch of accepts lets peers' messages in.** Go takes one goroutine in 61 from its global queue while the local one has any. With batches of 128 that queue grew, and two leaders were lost. The listener now waits until the batch has run.
- **That a shorter line in a flood would speed recovery.** In the model it ended the flooded state, and failed a request of a sound range. A larger express line made prompt answers late.
- **That the flood's steady state is the trouble.** Its first two or three seconds are worse. A door parks two seconds of work before it can tell a flood from a burst, and each of those is a new connection.

## Beside the floods

- **Memory of queries that wait.** Each reserved its worst case, so sixteen that waited for a dead range filled the least budget. A query now pays 32 bytes for each that it receives, and one that holds much gives a dead range up after a second if others lack room.
- **A starved client's writes.** It heard every answer late, and narrowed its writes to two at once. In the model, 2,903 of 3,000 failed. Delay that its reads also meet no longer counts against writes, and none fails.
- **The client's gates are elastic,** as the doors are. With nine writes in ten for a range with no majority, at 3,000 a second, 175 of the 1,501 others had failed in the model. None does.
- **A cold start** no longer decays. `meterlab overload cold-start` saved 5.6 million new meters in 90 s on five nodes that shared a core, at 30,000 to 99,000 a second, and no batch failed (one run). We did not find which change mended it.
  Three million scattered ones, offered at over twice capacity, drained in about 100 s on three cores. Collectors gave up 59 of 2,400 batches after their 90 s.

## What is left

- At ten times, the target of 90% is missed everywhere, and that of 2 s mostly. [Floods of handshakes](handshake-floods.md) later took up the failed writes, and gateways with TLS.
- A shunned sender's requests are refused whatever their range, unless their connection's last one was let in.
- Senders who retry at once were run only on early drafts, which served 17 and 24% at ten times and failed writes.
