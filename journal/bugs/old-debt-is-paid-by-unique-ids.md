# At version 4, an old debt was paid by unique ids

**Found by** the model that ordered [changes of ids](change-of-ids-overwrites-a-meter.md).

**How it showed.** In the simulator, a write was abandoned, and its reading was written under another feeder. After `declare ids unique`, the first one's payer overwrote the second.

**Cause.** At version 4 a range may never hear that a rule is everywhere, so its payers go by it at once.

**Fix.** Each seat notes the entry that changed the ids, and no debt from before that sets another feeder's value. No entry's meaning changes, and it costs nothing.

**Left.** A debt from while the rule spreads, and a leader that runs a8378ce3 or has started from a later snapshot. Version 4 has nowhere to store the entry.
A payer could ask whether the rule is everywhere. But clients of version 4 send a correction with no feeder to one holder as soon as they hear of unique ids, and count on its payer for the others. That would trade this bug for a likelier one.

**Test.** `TestAtVersion4ADebtFromBeforeUniqueIDsUndoesNoLaterWrite`, seen to fail without the fix.
