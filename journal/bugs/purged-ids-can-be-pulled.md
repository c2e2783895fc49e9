# A purged meter's id could be pulled

**Found by** a model reading the project's own records. The manual had listed it among what `purge` does not count.

**How it showed.** A pull of changes with a cursor from before a delete had the meter's id, channels and times, also after `purge --wait`.

**Cause.** That is how a copy learns what to erase. Ranges keep about the last thousand deletes, and do not know which copies have pulled.

**Fix.** From version 5, a leader that is asked to purge logs an entry, which widens each delete of meters to their feeder. `purge` waits for every seat to apply it.
Each keeps its index, so a copy that has had the delete gets nothing more.

**A mistake on the way,** found by a model testing this fix. A box that ended at an erased meter was made to end at its feeder's first key, which sorts before that feeder's meters. The next write then shrank the box, and pulls lacked acknowledged readings.
It now ends at the feeder's last key. `TestAnUnnamedBoxLosesNoMeterWhenItIsWidenedOrJoined` was seen to fail before that. The first property test wrote one meter at a time, and so had no such box.

**Rejected.** Forgetting the deletes would refuse the cursors of copies that lag. Widening them unasked would cost every daily copy a feeder for each delete.

**What it costs.** A copy that lags fetches those times of the feeder again, within the meter's range. A pull that overlaps both the delete and the purge fails, and must be repeated.
The id stays in the directory, and in a range's bound if that was split at the meter.

**Tests.** `TestAPurgedMeterIsNamedInNoPull`, which showed the bug before, and `TestAnUnnamedRecordLacksErasedMetersAndIsNeverShort`.
