# A split left a saved write unknown

**Found by** the simulator's check of service, in one of 3,200 new seeds: `meterlab sim --seed 7130083 --join` at 52149b28. Nothing was lost, and no answer was wrong.

**Cause.** A saved write is not acknowledged while it has a debt: readings whose copies under other feeders have yet to be removed. After a split each half pays its own part, so the leader answered "unknown", to have the writer ask both.
If the retry table had dropped the writer meanwhile, neither half could tell that the write was saved. It ended as unknown, although no machine had failed. The simulator's table may hold two writers, and a real one holds 8,192.

**Fix.** The leader keeps the call. Its node has a seat of the new half too, and what that seat has applied is committed, so it answers once both show the debt paid.
At first a second split still left the write unknown. Each split now tells all the node's waiting calls, which follow their debts into its new half. That costs a pass over the node's seats.

**Rejected.** Keeping indebted writers in the table changes how logs replay, and still forgets one whose debt is paid just before it asks. An answer of "saved, but ask again" needs a new state in every writer.

**What remains.** The answer is still "unknown" if the new half leaves the node first, or if the wait passes 2 s. A writer that has been forgotten by then gets `ErrUnknown`, as the promises say.

**Tests.** `TestAWriteThatAwaitsItsDebtOutlastsASplitAndItsWritersEviction` fails on all 16 of its runs without the fix, and catches the planted bug "answer before the other half has paid".
`TestAForgottenWritersDebtIsFollowedThroughTwoSplits` failed without the second part, and catches "follow a debt through one split only".
