# Identity and lineage

## The problem

In 0.1.0 only peers' envelopes named their cluster. Another cluster's node at a dead node's address acknowledged 20 of 20 writes
and kept them. Five empty machines were enlisted by a cluster that they had never named. One folder with its `identity.json` deleted displaced a range.
Worst, a copy of five folders started beside its original has the *same* id: of 21 acknowledged points a query returned 15, and other runs ended in a Raft panic.

The first three are plain. The id goes in the connection's upgrade, an empty node follows only its seeds, and data with no identity is refused.
The copy is hard, because three things that must work look just like it: a cluster that has moved, a node that was away, and a node restored from its own backup.

## What tells a copy apart

Nothing does, until it has committed something. Before that it *is* a set of old disks, and is treated as one. The options were about what happens next.

| option | verdict |
|---|---|
| Tie the folder to its path, machine or address | A move must work, and a cloned VM has all three. Kept only as a first check: a node at a new address asks the old one who is there. |
| One id for each run of the cluster, drawn after a blackout | Nobody knows that a blackout was total. Two parts that restart out of touch would draw two ids, and a sound cluster would be split for good. |
| Have the root range draw it, and all others wait | One dead machine of that range would then stop all 70,000 ranges after a blackout. |
| Each node's history of starts | A restored disk forks it too. Merging what peers remember leaves cases where a sound node is refused. |
| Random jumps in Raft's term | Needs no entry, but a history of every term, and a jump deposes a sound leader. |
| Branches in each range's log, as PostgreSQL's timelines | Chosen. It is exact: two logs are of one history if the shorter ends before the fork. |

A refusal of a sound node is as bad as a mix, so where the evidence has gone the answer is to believe: a log older than all 32 remembered branches is taken for an old disk.

## Why ranges were not enough

Seats that check each other keep Raft safe. But a copy also announces its routes to the tree, to machines that share no range with it, and clients would follow them.
That needs one lineage for a whole node, and 70,000 cannot be sent. The root range's stands in for them, and three things had to be added.

- **A pulse.** If the original never stopped, it is still on the branch that the copy left, and the copy looks like its descendant. Only the index tells, so that range commits an empty entry every 5 s.
- **Moved seats wait for the root.** The simulator ran a copy of one range's five machines. It recovered that range under the original's root lineage, so no other node could have told.
  Waiting for the root is the option rejected above, but here only for seats whose address has changed. A copy at the same addresses announces nothing new.
- **Connections end with the branch.** A client dials while nodes are recovering, so it would hold the lineage from before the blackout for as long as its pool lasts, and accept a later restore.

An accepted loss takes a log back, so nodes may have heard of entries past the fork. Such a branch is marked, and admits all of the branch before. That is the known hole:
a copy of a running cluster that accepts a loss looks like its original's future. One seat writes that entry alone, so it is not passed on until a majority has committed the next branch.

## The rest of the kind

A review for anything else that is believed because of an address or a path found these.

| believed | harm | now |
|---|---|---|
| The first seed to answer | A new client whose first address had passed to another cluster used that cluster. `node leave ADDRESS` even dialled the stranger before any seed. | The first five seeds vote, at the cost of one more handshake. |
| The node at an address, through all the polls of a leave | Another node there would be told to leave, and might answer "safe to switch off". | Each poll names the node. |
| A name met while waiting for `init` | Staging often has production's names. | Name and address must both match. |
| `identity.json`, over the log beside it | With a neighbour's file, one seat had two processes. | The seats' own names must agree with it. |
| Hints, in a folder with no identity | They are another cluster's routes. | They are left out. |
| Tree messages from a second process under a live name | It could announce routes. | It is ignored altogether. |

Tombstones and forwarding notes travel only inside envelopes and calls, so the checks above cover them. Folders swapped between two nodes were already safe: the name goes with the folder.

## Wrong guesses

- Telling a second process to stop made things worse. The message gave it a fresh clock reading to echo, which is how a restart proves itself, so it displaced the live original.
  A name is now never given to another address while its holder answers.
- "Every message carries the branches" was the first plan. They are up to 600 bytes, so a message has only the last id and the index, about 14 bytes, and the rest for 2 s after any mismatch.
- A client could have restarted cleanly on meeting a new history, with fresh caches and writer ids. But it cannot tell a restore from a drill at one of its addresses, and would move to the drill. It fails, and says why.

## What was run

The simulator's six stories of copies and old disks passed 100 seeds each. Five parts were then switched off in turn, and a story failed each time: the seats' check,
the envelopes' check, the wait for the root range, the pulse, and the rule against displacing a live name. At first none failed without the pulse, since the
story's load wrote to the root range anyway; it now runs idle. Of 3,500 new random seeds, none broke safety or refused a sound node. Three missed a time limit for
service, with no sign of lineage in their traces; before this change 1 of 1,500 did. The random seeds make no copies. No copy had more than seven machines.

## Not solved

- One copied node whose original is down takes its place. That is a move, as far as anyone can know, and loses nothing.
- `points/` names no cluster, so another cluster's, put into a sound folder by hand, is believed.
- A Go client can accept a copy that was taken since its last news; see [the bug](bugs/client-takes-a-recent-copy.md).
