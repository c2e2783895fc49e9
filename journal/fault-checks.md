# Checking the promises from outside

A silently incomplete answer looks like any other, so only a record of what clients sent and got can show one. The
recorder and the checker were written from the promises, the public client and the HTTP API, without reading the
replication or storage code. [docs/promises.md](../docs/promises.md) has the rules and the runs.

## One rule for every key

The checker knows nothing of the workload. Each key has the values that writes gave it, and a time from which it is due:
the end of the first call that acknowledged or returned it. Promises 2, 3 and 5 are then one comparison, and the load can
repeat, correct and move readings freely. It has its own key order and its own parser for a gap's bounds, so that it shares
no mistake with the store.

## Partitions on one machine

Peers' connections do not say who made them, so a proxy in front of each node can cut it off from everyone or no one. It
also acknowledges packets, which a dead link does not. That was rejected without being built. Each node has a network
namespace, and a firewall on the router between them drops packets. The run first enters namespaces of its own, so nothing
is left behind however it ends.

Dropping one direction of packets stops TCP both ways. A true one-way cut silences the connections that one side opens,
which works because peer messages go one way on a connection.

## Porcupine needed help

The first real history had a 12-second partition, in which about a hundred calls overlapped on each contended key. For two
keys Porcupine gave no verdict in 60 s each. Three reductions that keep the verdict (see `verify/corrections.go`) brought
the whole check of that history to 8.5 s. A test compares them with plain Porcupine on 20,000 small histories. They need
values to be unique, so contended keys are never sent the same value twice.

## Service

A cluster that refuses everything keeps all six promises. So calls must succeed whenever at most two seats of their ranges
are down. The allowances, 5 s to fail over and 15 s to recover, were set before the first run and have not changed. About
half of a run's calls are owed service. This is the only rule that the store has broken so far.

| what was seen | cause | state |
|---|---|---|
| In a bridged partition, 115 writes through six healthy gateways failed until it ended. | The leader kept its majority through the bridge, and they could not dial it. | Fixed: the lead passes to the seat that hears most others. Six more such cuts passed. |
| With three or four of nine nodes out, live nodes called each other silent for a few seconds: three times, with 1 to 51 calls failed. | Each came within 3 s of repair starting to move seats, once 89 in 2 s. Of two runs side by side, the one with repair put off had none. | Open at 4a1d238. |
| On ten machines, recovery from a 93-second blackout took 16 s, and 18 reads failed. | Clients ran out of file descriptors and nodes reached their limit of connections, at 100% CPU. | Open at 6dbf9f3. |
| About 6,180 calls failed in one minute. | The machine's load average was 280, and the recorder's own timers ran up to 1.8 s late. | Put down to the machine. |

The short test failed in the same way when pinned to two cores at a load average of 122. With priority on two cores it
passed in 74 s. It needs its cores to itself.

## Two false alarms

- A write of unknown outcome that only the final reads saw was reported as never read back. Such a point now needs no
  second read. Acknowledged points, and points seen before the last fault, still do.
- One HTTP write failed with "deadline exceeded" after 7 ms of its 6 s. The likely cause is Go's HTTP client handing it the
  cancellation of an earlier request on the same connection. Requests with short deadlines now have their own connections,
  and it has not recurred.

## What is weak

- Seats are sampled once a second, and the rules that count them take every sample from before a fault to after the call.
  With three or more nodes down or recovering, that excuses some calls that were owed.
- Reads lock in a point from their end, not from the moment that it arrived.
- The record of 34 minutes is 1.3 GB, and checking it took 8 minutes on one core.
