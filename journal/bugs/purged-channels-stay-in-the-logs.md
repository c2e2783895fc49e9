# A deleted channel's name outlasts `purge`

**Found by** a model, as a [lead](../checks-of-version-5.md#leads).

**How it showed.** After `delete --feeder 1 --channel NAME` and `purge --wait`, all five nodes' log files had the name, and still did 30 s later. The channels of a meter that was deleted whole were gone.
A model testing the operator's tools found the same for readings that had left the empty feeder: their meter, channel and time stayed.

**Causes.** [Unnaming](purged-ids-can-be-pulled.md) passes over deletes that name no meter. Mending only that changed nothing on disk: any delete is a checkpoint, so the snapshot at the log's base keeps the names that it gave.

**What was built.** Unnaming made those deletes cover all channels, and became a checkpoint. A seat reported the names until its log's base had none, and dropping such a base expunged the log.
On processes the name then left every file, and `purge` took 3.3 to 4.3 s in four runs. The tests of erasing passed, simulated ones too.

**Why it is not in.** The checkpoint moves the simulator's later draws, and `TestPlantedBugs` failed: none of the 60 erasing seeds caught "count on from the clocks' time at each step".
Of 200 seeds, nine catch it without the fix, from seed 14 on, and five with it, from seed 98 on. That looks like chance, but the suite would have lost that catch. The seeds were left as they are.

**Open.** `TestKnownBugAPurgedChannelIsStillNamedInTheLogs` shows it. The admin log's lines name the channels too, as the record of the delete.
