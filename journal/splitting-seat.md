# Splitting `seat`

`replica.seat` had 381 methods, and any of them could reach any field of the seat, its leader or its host. Its rules were tested only through the simulator.
Three parts now follow `readcheck`: state that nothing else can touch, a narrow view of the seat, and tests that need no cluster.

| package | its state | what it sees of the seat | methods that `seat` lost |
|---|---|---|---|
| `pacing` | Three waves, and when a sync may start | A write's size, width and writer; a function that wakes the range | None: they were `Host`'s. It gained one. |
| `expiry` | The machine's count; the wait of reads | The range's retention and its seats' clocks, as values | 17 |
| `deletes` | Tickets | An interface of eight methods | 14 |

Values beat an interface where a part only decides, as `expiry` does: its tests need no fake. `deletes` proposes entries and looks through the queue of writes, so it needs one.
`pacing` reads that queue by index through a function, since ranging over an iterator that is passed in would allocate on every write's path.

**The proof.** `meterlab sim compare` found no difference in 240 traces, 15 seeds in each of its 16 modes, wide writes and retention among them. The eight planted bugs in the moved code are still caught. Allocations were not measured.

**What went wrong.** The count's wire type first moved with its logic. The bytes were the same, so the traces agreed, but the records of formats name types by package. It stays in `replica`.

**What stands in the way.** `seat` still has 351 methods, against an aim of 250. Recovery, accepted losses and debts have most of the rest that could leave, and they share the log, the descriptor and the messages.
