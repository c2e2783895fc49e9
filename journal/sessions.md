# Sessions, and replies that end

## The problem

A call had a [connection of its own](transport.md), so that TCP would do the flow control. A slow node therefore made its clients dial, and
handshakes came when CPU was shortest. Two pacers and a limiter existed to damp that. [Brief scans](shared-scans.md) and
[bundles](scattered-writes.md) were two more paths for the same calls, each with its own admission. Idle connections were probed every second.
And a stalled reader held up to 91 MB in its gateway, besides files and a goroutine on each keeper.

## Options

| | |
|---|---|
| Multiplex, with credits for each stream | What HTTP/2 does. A stalled reader still pins files on the keeper, and we would write the flow control that we had avoided. Not built. |
| **Multiplex, and bound every reply** | Chosen. A scan already resumed by key after a split or a failure, so ending a reply early needed no new logic. |

A scan says how many bytes it wants, at most 1 MiB, and the client takes them all at once. So there is no flow control, nothing to cancel, and no
state on a node between calls. A long answer pays one more read check for each megabyte, which is six small packets.

We had rejected multiplexing because small replies waited behind large ones. Large calls now move to a session of their own as soon as one gets in
another's way. A quiet pair of machines keeps one connection.

Bundles became a flag. An *unhurried* call waits for the answers to earlier ones and then leaves with its fellows, and the node holds their replies
likewise. The node's hint of when its next wave is due went too.

## What went, and what it cost

- **The head start,** which made a scan's first frame while its read check was out. It served idle nodes only, and was a second path through the store.
- **The ping before a write** on an idle connection. After a machine loses power, a write's first attempt is now *unknown* where it was *not sent*. The
  retry table makes the next attempt safe, so only a write that goes on to fail reports differently.
- **Sending from mapped files.** Frames are copied into the session's queue, so that a memory fault fails one call and not the session. Under TLS they were copied anyway.

## Results

Six one-thread nodes on three cores, the outage mix on 3,000 meters, one Go client. Single runs on two virtual machines of one kind, with the new flow
control and failure detector in as well, so this is not the sessions' gain alone.

| queries a second offered | 0.1.0: served; p99 | now: served; p99 |
|---|---|---|
| 2,000 | all; 19 ms | all; 9 ms |
| 12,000 | all; 37 ms | all; 11 ms |
| 24,000 | 19,200; 57 ms | all; 21 ms |

## A client that cannot reach a leader

Such a client could not write at all, though the other seats heard the leader well. Now a seat passes the piece on if it is asked to. It passes it only
to the leader that it knows, so a client cannot make a node dial an address of its choosing. The client asks a witness, since a keeper might win an election
while it waits, and then be taken for silent. Only one attempt at a time is relayed, so failover is no slower when the leader really is gone.

## Two bugs in the same code

- A write is cut at the bounds that its client has cached, and all pieces share one sequence number. After a restore a cached bound may not exist. The left
  piece was saved, the range split, and the right piece passed for a repeat. We first thought of checking the answer, but an answer can be lost, and its repeat looks
  innocent. So a piece names the end of its range, and a wider range refuses it.
- One address that refused the credentials ended a whole call, so a stranger at a dead leader's address stopped all writes. Denial now needs most of the nodes that were tried.
