# Telling an outage of the settings from being cut off

**The problem.** A node admits line protocol by the buckets and the ignored tags, which lie in the first range. When it could not read them, it kept the last that it had.
That is owed while the first range is down, since writes to the other ranges must go on. But a node that is cut off gets the same failed reads, and [overwrote a reading](bugs/a-cut-off-node-wrote-by-old-settings.md) by a list that had been replaced 16 s before.

**What no design can do.** Take a partition with the first range and the admin on one side, and a node with a whole range of points on the other. To that node it is an outage of the first range, so it must take writes to its range, by the old list.
The change therefore cannot be both acknowledged and followed. Either those writes stop, or the admin is told.

None of the options below was built but the last. Their costs are by reading.

| option | verdict |
|---|---|
| Refuse once the list is 5 s old | Right, but one range's outage stops every collector. |
| Keep the list only if some other range answers | Wrong on a minority side that has a range, and for a node that reaches all but the first range's keepers. It is also wrong if the cut heals between the failed read and the question, which is the case that was found. |
| Refuse while the node knows that it is cut off | The same, and a gateway has no partners to miss. |
| Ranges log the version, and turn back a piece that names an older one | Right. The version would ride in pieces, offers, parcels, adds and look-ups, and a flight merges senders with different versions. The node still cannot learn the new list, so if the first range fails just after a change, all writes stop. |
| The admin waits until every node has read it | Gateways are not all known, a dead node would block the change, and a restart forgets. |
| **Every range of points logs a copy before the change is acknowledged. A node that cannot read the first range asks any one** | Chosen. |

The fourth looks the more exact, since each write has its own ranges as witnesses. But it too needs the admin to fail if a range is missed, as shown above. Once all ranges must have heard, any one of them is proof, and the path of a write needs no change.
The copy has the value and not just the version, so a node follows a change even if the first range fails at once. A node that reaches no range of points refuses, and could have saved nothing.

The question is an operator's kind of call, which no gate refuses. The old lists had also been seen in a plain overload, where the scans of the settings fail.
Its read check does not wait for an overdue step of the retention, which needs the first range, and would hold up writes of fresh points.

## What it costs

- Nothing while the first range can be read. Otherwise, by arithmetic, a node makes two small calls in 3 s, each with a read check.
- `buckets set` and `declare ignored-tags` log an entry in each range of points, and **end as unknown while one is down.** The change is in force for all that can read it. A retention and the ids already behave so, and a new ignored tag already needed every range.
- A running `meterline write` fails if it reaches no range for its `--timeout`, as its writes would.

## Runs

The finder's script overwrote the reading before the change. After it the script gave 503 and kept the reading, as did its control. The script ran twice with the fix, and the others once.
Without the fix, the process test gets 204 for the removed bucket. No cost was timed.

## What is left

- After a change that ended as unknown, a node that is cut off with a range that missed it keeps the old list, and for up to 5 s after the cut heals. Only repeating the command ends that. No node spreads copies by itself.
- Until `upgrade finish`, ranges can hold no copy, so any that answers confirms the old list. A change from before the finish has no copy afterwards either.
- A node that still runs 0.6.0 is taken at its word, even if it was [cut off during the finish](bugs/a-node-that-missed-the-finish-wrote-by-old-settings.md).
- A range that an accepted loss marks may have lost its copy, so it does not answer until `loss resent` has given it one. If all ranges of points are marked and the first is down, HTTP writes get 503.
- A write that was admitted within the five seconds is saved by the old list, however long that takes.

## The other settings

These were only read.

| setting | a node that is cut off |
|---|---|
| Ids | Ranges hold the rule, and a change is acknowledged only once all do. |
| Declared channels | Each query reads them. If it cannot, it marks its figures. |
| Retention | Each step follows a read that succeeded, and no value is kept. |
| The balancer's pause | It is acknowledged once every key's leader knows of it, and a new leader reads it first. If that read fails, the leader goes by what it last read, so it may split or move. That needs a missed change and then an outage of the first range, and changes no answer. It was left. |
| Tokens | They are files on each machine, and no setting. |
