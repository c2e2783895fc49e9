# Receipts

## The problem

A sender that heard nothing of its [wave](gathered-writes.md) knew only the wave's row in the retry table. The row said that the wave had saved something, and not whether that included the sender's points.
So the sender could write them again only if nothing had come after. Otherwise its outcome was unknown, where a direct write would have had one. We had narrowed the promise of service to allow that.

The outside checker did not allow it. In one run of its gateway load at 64309f2, writes failed so beside two slow disks, and 25 s after a cut. It took no contended key, for three reasons:

- A new leader takes all that came before it for a write of every key.
- A gatherer used a writer's id again after 4 s, which replaced the row.
- Once a retry table had evicted anyone, no wave could be shown to be absent from it. The sender had no index from before its ticket.

## The options

| idea | verdict |
|---|---|
| Ask the gatherer again. | It may be dead. |
| Compare with the stored values. | A correction hides whether the wave came before it. |
| A new writer for each wave, and its members in the row. | At ten waves a second every table fills, 330 KB a seat, and crowds out direct writers. |
| The ticket comes with an index of each range. | That is a cost for each batch in each range. |
| Runs of consecutive tickets. | Under overload most tickets are abandoned, so there is a run for each offer. |
| A bit for each ticket. | Chosen. A piece grows by some 40 bytes, and a range's state by 32 KB at most. That is 80 s at 800 batches a second. |

We had rejected a list of members as a cost for each batch in each range. It is, but the cost can be one bit.

**The sender recalls its ticket through the log,** and does not just read the receipt. A read would leave the wave free to come later. Every later attempt would then have to ask again,
the write could never be refused, and a point with no feeder could not be withdrawn. After a recall it is a plain direct write. That costs one more commit, after a gatherer has already failed.

**A receipt must stand for all of an offer's points in the range.** So a wave no longer leaves out keys that have two values, and never sends part of what it has for a range.
The order of the tickets settles two values: a write that began after another was given up asked for its ticket later. A [spare ticket](waves-on-real-networks.md) shows no such order, so its value never gives way: both go back.

**Absence must be provable after forgetting.** A range drops the book of the gatherer with the earliest date, and keeps that date. A ticket with a later date cannot have been in a dropped book, whatever the clocks say.
To drop the idlest book would let one clock that is a year ahead make every other ticket look old.

The [model](../experiments/gathering) has the new rules, and each of its eight is needed. A sender that is still there now lacks an outcome only if the range has forgotten its ticket, as it may forget a direct writer.

In the checker's gateway load, 236 of 23,333 writes had ended so at 64309f2, counting those that were owed no service. At db06deee none of 22,462 did.
Both runs had nine nodes on four busy cores, and both still failed `no-service`, with calls of all kinds that ran out of time. The second also found [an older bug](bugs/ambiguous-line-repeats-a-write.md).
