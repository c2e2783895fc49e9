# New seats wrote off a former keeper's history

**Found by** a model testing replication and recovery.

**How it showed.** A keeper had just been made a witness when the three others were lost. The loss was accepted onto three new machines. In about half of the runs none of 40,000 points was left,
and the former keeper deleted the last copy. The keys were marked, so no answer was wrong.

**Cause.** A `Reseat` empties the list of former keepers, so repairs have no source and the salvage does not wait. The history survives only if the balancer makes that node a keeper again.

**Still open.**

**Test.** `TestNewSeatsCopyTheHistoryOfAFormerKeeper` is expected to fail.
