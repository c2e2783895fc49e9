# False zeros were measured on a new feeder

**Found by** a model testing the [mark on zeros](zeros-and-falls-depended-on-the-window.md).

**How it showed.** A register was used on feeder 1, read zero from day 20, and moved to feeder 2 on day 30. With undeclared ids, feeder 2's day 50 was a measured 0.
With unique ids, so was the part of a window that came before the new feeder's first reading.

**Cause.** The search for a register's last use looked only on the feeders that the increase merges. And it followed a series at zero only if that began by the window's end, though a unique id's step belongs to the feeder of its closing reading.

**Fix.** With undeclared ids, the client looks a register at zero up in the directory, and reads daily summaries of its id's other feeders. It gives the keepers the days of use, in the new field `Uses`.

- A feeder whose use comes between the zeros on three days has another meter. More readings can only add to that count, so the margins settle most namesakes, and every window agrees.
- An exchange for a register at zero ends the mark, on either feeder.
- A series at zero is followed wherever it begins, and so is a unique id's new feeder that begins beyond the margins.

| option | why not |
|---|---|
| Read the other feeders' points beside the register's, as for claims on a step | The client would add up every unused register that has a namesake. |
| Compare only the first and last readings of each feeder | A meter that goes away and comes back looks like a namesake. |
| Mark the zeros of any id on several feeders | It marks sound namesakes. |

**Wrong guess.** The first random test had readings on the hour, and passed with unique ids. With readings at half past it failed, and after that mend it failed again with an outage at the move.

**What is still marked though sound.** A register that is never used, on a feeder that got its id after a namesake had stopped for good. Those are the very readings of the bug. A new one beside a live namesake is marked until it has three days.

**Tests.** `TestFalseZerosAreEstimatedOnAnUndeclaredIDsNewFeeder` was the known bug. `TestFalseZerosAreNeverMeasuredWhereverTheMeterMoves` passed 400 seeds. `TestZerosOnOneOfAnIDsFeedersAreMeasuredIfTheyAreKnownToBeTrue` holds the other side.

**Cost.** A look-up for registers at zero, and summaries for those with other feeders. See [the times](../cost-of-settling-doubts.md).
