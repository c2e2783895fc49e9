# The fixed cost of a query

## How we knew

At `baseline`, a meter's last hour cost 0.59 to 0.72 ms of server CPU on five nodes at saturation, and the store's share of that
was 2 µs. The query is two scans. Each was one call and six peer messages, and each message passed through three goroutines.

`perf` on the five nodes showed a quarter of the time in the garbage collector and a third in the scheduler. Heaps of a few
megabytes were collected many times a second, each time waking 25 threads.

## What was changed

| change | why |
|---|---|
| Whoever posts to an idle loop runs it, and writes small messages itself | A wake-up on a virtual machine costs more than the event. The transport's own benchmark had favoured a writer goroutine, but it measured bursts of 1,000. |
| A read check asks two seats, and the rest after 2 ms | It had asked three, to ride out a slow one. A seat that keeps a check waiting is now asked last for 100 ms. |
| Checks and log entries start in waves across a machine's ranges | They share envelopes and syncs. A lone reader or writer never waits. |
| The collector is paced at about once a second | A fixed larger heap would have pushed idle nodes past 50 MB. |
| A local cluster gives each node its share of the cores | It had given four times that. |

The first four went in together, so we have no figure for each. Single runs on a quiet 32-core machine, five nodes, 64 closed
loops, server CPU in ms a query:

| | `baseline`, 25 threads a node | changed, 25 | changed, 6 | changed, 2 |
|---|---|---|---|---|
| meter, one hour | 0.73 | 0.44 | 0.36 | 0.25 |
| meter, 90 days | 1.70 | 1.28 | 1.15 | 1.02 |
| feeder, a past hour | 1.35 | 0.95 | 0.93 | 0.72 |
| million points written a CPU-second | 0.45 | 0.49 | 0.53 | 0.53 |

## What is left

The profile is now flat, and 56% of it is in the kernel: 17% switching tasks, 13% waking them, 15% sending, 7% receiving, and 8%
is Go's own monitor thread. Our code's largest items are opening a scan (6%) and the loop (9%).

We had guessed that the read check's messages were the whole gap. They are about a third. The rest is that a call has a connection
and a goroutine to itself, so nothing is shared between small scans, however busy the node is. The next steps were to [let small scans
share a connection](shared-scans.md), and to [spare most meters the directory](skipping-the-directory.md).

The paced writes gained little in this benchmark, because there the cost was in the points, not the entries:
see [per-point-costs.md](per-point-costs.md).
