# A deleted channel's name outlasts `purge`

**Found by** a model, as a [lead](../checks-of-version-5.md#leads).

**How it showed.** After `delete --feeder 1 --channel NAME` and `purge --wait`, all five nodes' log files had the name, and still did 30 s later. The channels of a meter that was deleted whole were gone.
A model testing the operator's tools found the same for readings that had left the empty feeder: their meter, channel and time stayed.

**Causes.** [Unnaming](purged-ids-can-be-pulled.md) passes over deletes that name no meter. Mending only that changed nothing on disk: any delete is a checkpoint, so the snapshot at the log's base keeps the names that it gave.

**Fix.** From version 7, unnaming makes every delete one of all channels, and is a checkpoint. A seat reports the names until its log's base has none, and dropping such a base expunges the log.
That is only when the first named delete changes, or a range that nobody purges would expunge at every checkpoint. Old entries replay as they did, so before `upgrade finish` the names stay.

**A first fix was dropped.** Its checkpoint moved the simulator's later draws, and `TestPlantedBugs` failed: none of the 60 erasing seeds caught "count on from the clocks' time at each step".
Of 200 seeds, nine catch it without the fix, from seed 14 on, and five with it, from seed 98 on. That looks like chance, but the suite would have lost that catch. That catch no longer [rests on luck](../random-streams.md).

**The keys of exchanges had the name too.** A model testing the fixes found it in all five logs after 11 of 11 deletes with two ends, which name each exchange that they take by its key. Unnaming now widens such a bound to its meter's exchanges.
The meter's id stays, as it does in the directory. A pull then gives that meter whole, since it cannot tell which step has changed. At first it found the meter by the delete of the readings, and so missed it if an earlier pull had had that: `TestAPullAfterAPurgeGivesTheStepOfAnExchange`.

**What it costs.** A purge takes one more flush and expunge. A copy that has yet to pull a delete of some channels gets all channels of those keys and times again.
The admin log's lines still name the channels, as the record of the delete.

**Tests.** `TestAPurgedChannelIsNamedInNoFile`, which showed the bug before, `TestARecordWithUnnamedChannelsLacksThemAndIsNeverShort`, `TestARecordWithUnnamedChannelsLacksThoseOfExchanges`, and the stories in `purged_names_test.go`, with two planted bugs.
