# Odometers

**Decision:** partners remember how far each other's disks have got, and expose one that has gone back. That makes `node forget` safer, and keeps most stray clones out.

## The problem

[Stamps](stamps.md) tell a copied folder, but a snapshot of a whole device has its original's. Two things followed.

- After a blackout, `node forget --missing` lets three disks speak for five. If one of the three was rolled back, a write that only it and the two forgotten ones had was gone, with no mark.
- A clone at a new address passed for a move. With its original down it took that one's place, and sent its clients' writes and deletes to the live cluster.

The range's own seats cannot help with the first: those that are left never saw the write. But a rollback strikes a whole machine, which has some 35 partners in other ranges.

## What to remember

| option | verdict |
|---|---|
| The log's synced position | Every start writes a block or two, so an old disk that is restarted a few times makes up the difference. And storing a partner's position moves one's own, so an idle cluster would never stop syncing. |
| A chain of starts, each with its position | Orders a rollback, but not an emptied disk against the old one that follows it. It also needs a bound, past which it says nothing. |
| A count that rises with time | Would expose the clone of an idle node too. But an idle node would sync twice a second for its partners' counts, and a rollback that lost nothing would count as a loss. |
| A count of the appends of seats that run, stored in the same unit of the log | Chosen. It stands still in recovery and at rest. An exposed disk first marks its seats as lost, and then takes the higher count, so one number serves. |

It adds a record of about 15 bytes to each unit that has entries, under 10 bytes to an envelope, and a list of the partners twice a second while any of them is written to. No write waits for it.

The check is at the receiver, before it takes a new start for the node. So it needs no command, and a survey never hears from a disk that one of its own seats knows to be old.
`node forget` only passes on what a partner could not, and counts who has answered. A range still waits for all five or for the operator: a vouched disk may have gone back by up to two seconds, or by as long as it was cut off.

## Clones

A clone whose original ran on is exposed like a rollback. Letting it catch up would be the very harm, so at a new address it does as a copied folder does, and calls only its `--join`.
Nothing is stored about that, since each start is exposed anew. Until its partners have had two seconds to speak, a node at a new address takes no client.

No rule can close the rest, as each has the same disk, flags and messages as a case that must work with no operator.

| the clone | is the same as |
|---|---|
| Was taken after its original last ran | A disk that was put into another machine |
| Has a live node in `--join`, or its original's address | A virtual machine that was restored from a snapshot, which promise 6 covers |
| Is of a node with no seat, or so old that all its seats have been replaced | A spare that has moved. No partner remembers it. It holds nothing, and is only a gateway. |
| Cannot reach a partner in its first two seconds | A mover whose partners are down. Making that wait for good would shut out the last survivor of a loss. It withdraws at the first word from a partner, but its clients keep the addresses that they have learnt. |

A peer that still hears the original already had the second process exit.

## Wrong guesses

- An exposed disk was to jump far ahead, so that no later partner need tell it again. But clones of different moments expose each other, and one jump would have hidden them from the live nodes.
- Any sound node in `--join` ends a copy's isolation. For clones that would be a fellow that has yet to be exposed, so envelopes say whether their sender is still untried at its address.
- Folders that are separated for a drill may be of different moments, and would have called each other old. The list of readings names its cluster.
