# One write could leave a debt of any size

**Found by** models testing writes and reviewing the design, at a8378ce3.

**How it showed.** With unique ids, a million corrections under another feeder took nodes to 700 MiB of a budget of 512, and their feeder was still unreadable after a minute.
A backfill with long names left a snapshot of 18.6 MB. Nodes dropped it without a word, so a new disk could not rejoin.

**Cause.** The bound on debts was checked before a piece's own was added, and not at all for meters with no row yet. A piece may have a million points. The payer held them all in several maps.

**Fix.**

- A writer cuts each piece to 1 MiB of possible debt. From version 5, a leader refuses one that would owe more, and counts meters with no row against the range's bound.
- A payer takes 16,384 readings at a time, which also serves the debts that old logs hold.
- A leader whose snapshot cannot be sent makes another once its debts are paid.
- A message that is too large is logged, and `peer_messages_dropped_total` counts all that are dropped.

**Rejected.** Cutting a piece only when its leader asks. An earlier attempt of the whole may still be saved, and the rest would then be saved twice.

**What it costs.** Any write takes another round for each 116,000 points, or about 25,000 series, that it has for one range.

**What remains.** Both halves of a split keep a debt until each has paid its part.

**Tests.** `TestDebtsAreBoundedFromVersion5` and `TestALargeCorrectionUnderAnotherFeederIsSavedInPieces`.
`TestASnapshotThatCannotBeSentIsReplacedOnceItsDebtsArePaid` checks when a new snapshot is due. Only a script shows the whole repair.
`TestASnapshotThatCannotBeSentIsReplacedOnceItsDebtsArePaid` failed when [the fix was taken out](../restored-checks.md#fixes-taken-out).
