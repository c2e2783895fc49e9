# Rolling upgrades

## The problem

Up to abbebab every upgrade stopped the cluster, so every call failed meanwhile. Handshakes and envelopes demanded equal versions, 69 types were arrays of a fixed length,
and entries always had the newest format. An entry with an unknown action or field already stopped its seat (`TestAnExtraFieldAtAnyDepthIsRefused`), so that part needed no work.

## One version, and no negotiation

The cluster has one version, and a program speaks two. The first plan was for each connection to agree on a version, and for each encoder to be told it.
That would have touched every call of `MarshalMsg`. It is not needed if **a message has the same bytes in every version that knows its fields**. The only question is then whether a field may be set,
and a number that only rises answers it. A stale copy of that number is always safe.

## How a field is held back

| option | why not |
|---|---|
| Arrays of any length (`vartuple`), as first planned | The generator always writes every field, and the earlier program skips what it does not know. A forgotten gate is then silent, and an ignored filter is a wrong answer. |
| An encoder that drops fields above the version | It is just as silent. It also needs the version everywhere, or a global, and the simulator has many nodes in a process. |
| A spare slot in every array, now | A byte in each of some 100 types, several of them already stored without it. |
| Walking each encoded message to trim unset fields | A second pass on every hot path. |
| **A field type whose `Set` needs the version** | Chosen. |

`format.Field` cannot be set by assignment, and `Set` takes a node, range or router and not a number, so `format.Latest` cannot be passed by mistake. It returns an error, which the linter will not let go unread.
A struct with such a field set changes its MessagePack type, so even a decoder of maps refuses it. That costs 7 bytes beside the value, and nothing while no field is set.

The library cannot leave a field out of an array. `go tool msgp` is therefore now a wrapper of 150 lines around it. With no such field its output is the library's, byte for byte.
It also mends `go generate` in `points/plan`, which failed on that folder's external tests.

## Who decides

| option | why not |
|---|---|
| The command tells each node | A command on the small side of a partition would take all other nodes for absent. Its few nodes would later lock the rest out. |
| A setting that nodes poll | 3,000 readers of one range, and a node would take an entry of the new version before it had read the setting. |
| **An entry in the root range, spread by envelopes** | Chosen. It needs a majority, and the envelope that carries anything new also carries the news. |

Each range logs the version too, because `Apply` must give every seat the same result whatever its node has heard.

An outdated node cannot decode a newer envelope, so it cannot tell its cluster from a copy on which an upgrade is being rehearsed. At first it therefore ran on, cut off.
A model that tested the operator's side showed that to be wrong. Asked for `status`, such a node called its live peers dead and advised forgetting them, took an order to accept the loss, and could keep `/health` at 200.
Its peers can still read its envelopes and judge its lineage. So they now answer in its own version, naming its start, and it exits.

Clients decode blocks and finish digests, so an earlier one must be refused after `finish`. Nodes know from handshakes which are connected, and `finish` names them before it does harm.
Only their sessions go stale. Ending all sessions would have spread the news sooner, at the price of a storm of handshakes.

## The last full stop

The wait before a folder is converted stays, as it also serves whoever skips a release. The handshakes of earlier releases are gone. They only told a rehearsal's original from its peers, and a separated folder that has moved now asks its seeds alone.

## What was measured

`TestNoCallFailsInARollingUpgrade` makes 20 planned restarts of six or seven nodes, under about 55 writes and 175 reads a second. On four cores of a shared machine, 3,391 writes and 11,225 reads had to succeed, and all did.
The other calls were given up on purpose, or were HTTP requests to the node that was stopped. At abbebab, all fail for the length of the stop.

The same run was repeated 52 times on those four cores, up to three at once and beside other work. None gave a wrong answer, and 44 passed. Eight broke `no-service`, with 1 to 617 calls.
Seven of those ran while a whole test suite had the cores at a higher priority, and the eighth beside two other such runs and more tests. Where it was measured, their median write took 123 to 398 ms, against 8 to 58 ms in all but one that passed.
Two also failed calls long after the last restart. [Later trials](steady-tests.md#the-rolling-upgrade) gave the same failures with too few cores or a slow disk.

The simulator passed 300 seeds of `--upgrade`, and catches four planted bugs.

## Wrong guesses

- A story required that an earlier program could never join after `finish`. It can, through a restored disk that has yet to hear the version. It is then outdated like any other, and the story now requires that.
- The first simulated upgrade lost service at seed 1. The new kind of run had shrunk the retry table without shrinking the client's trust in an index, as all others do.
- A node stored the version once a second, and not as it stopped. One with no seat, stopped at once after it had heard, left a folder that the earlier program opened. The fault run found it.
- `finish` with the new program, before any node had it, printed the old version and succeeded. The command's own program now counts as one that speaks the next.
