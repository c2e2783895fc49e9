# Increases timed out after using the cores

**Found by** a model running [a burst after a switch](../cheaper-switches.md#in-a-burst).

**How it showed.** On three seeds, 22, 0 and 78% of the increases failed, nearly all at their deadlines.

**Cause.** An increase is many reads in turn, and each passed the client's gate by itself, as a newcomer. So an overload began every increase, shared the cores among them all, and refused or outlasted some later read of most.

**Fix.** A total or an increase takes one place for all its reads, at a gate that narrows while their calls wait in line. Its reads have its age. Its bulk calls are never refused, and the oldest go first.
It gives up its place with its first rows, after 6 s, or when it calls a silent node. Queries of one meter, and those that a door has let in, pass as before.

**Tests.** `TestQueriesOfManyReadsAreFinishedOrRefusedWhole`, in which 21 of a possible 300 are served without the gate, and `TestQueriesOfManyReadsForARangeThatIsDownHoldUpNoOthers`. The second caught the first version, in which a sound range's query waited 2.2 s behind those of a dead one.

**Runs** of job `switch`, in turn on an idle machine of 32 cores, for seeds 101, 102 and 103. No answer was wrong. The first run without the gate was void, since its driver was 10.5 ms late.

| | increases that failed, % | their median, ms | totals that failed, % | their median, ms | server cores, of 16 |
|---|---|---|---|---|---|
| a0b8bb12 | 19; 0; 70 | 1,146; 142; failed | 0; 0; 0.5 | 149; 19; 1,234 | 14.8; 11.3; 15.6 |
| 8f36d381, with the gate | **0; 0; 42** | 125; 151; 4,215 | 0; 0; 0 | 26; 23; 303 | 13.9; 11.9; 15.4 |

**Seed 103 still misses the target of 5%.** Its cores are full, so only cheaper increases would serve them all.

**What failed.** On three slow cores, with one or two stricken feeders, 97 to 99% failed with the gate or without. A lone increase took 2.6 s there. That showed two faults of the draft: it narrowed only as queries ended, and places lapsed during long calls.

**Cost.** While nodes are full, a client may have as few as two increases and two totals under way. Totals by attributes do not pass the gate.
