# A vast batch of moves outlasts its time

**Found by** a model testing the core, as a lead under faults. It lost nothing.

**How it shows.** No fault is needed. Five nodes shared four cores, ids were unique, and each batch had one reading for each of 120,000 meters. Each column is one run.

| batch | Go client | HTTP |
|---|---|---|
| First readings | 0.2 s | 204 in 0.3 s |
| Later ones, on another feeder | 5.3 s | 204 in 4.2 s |
| Corrections, on a third | 15 s | 204 at the third try |
| Corrections, on any of the three | 13 to 19 s | 503 at all 11 tries |

**Cause.** A moved reading costs 20 to 80 times a first one, and each 35,000 points of a body have 3.5 s whatever they cost. A repeat must set the other feeders' values again, so it gains little.
A third of the nodes' CPU went on rewriting rows of turns. The Go client has 30 s, which faults and other load can use up.

**Tried.** Parts a quarter as large, which grow only while they are quick. Every body was then saved at its first try, the corrections in 13 to 20 s.
It was not kept. Few collectors wait that long, and where every round trip is slow, plain bodies would take four times as many and could outlast their senders.
Cutting a part only once its moves are known is too late: some of it may be saved, and would take effect twice.

**Fix.** The time counts from the last progress, and moved meters go [in strides](../batches-of-moves.md).

**Test.** `TestABatchOfManyMovesFinishesWhileItMakesProgress`, in the simulator, where slow syncs and small frames stand in for the CPU.
