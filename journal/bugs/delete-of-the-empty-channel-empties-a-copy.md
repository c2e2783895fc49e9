# A delete of the empty channel emptied a copy

**Found by.** A model testing readers.

**How it showed.** After `delete --meter 1 --channel '""'`, a copy fed by CSV dropped all of that meter's channels, and never got them again.

**Cause.** In CSV an empty `only_channel` and a missing one are the same cell, and a missing one means all channels.

**Fix.** A pull gives such a delete as one of all channels, and reads the points that remain again. A new column or spelling would have left today's readers wrong.

**Cost.** Those points come again. A pull that meets such a delete while it reads fails, and must be run again.

**Test.** `TestADeleteOfTheEmptyChannelLeavesAMirrorItsOthers`.
