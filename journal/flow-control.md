# One flow control

## The problem

Each failed run under load had added a limiter, until there were 24 in eight packages. Eleven were in the client, which had to guess how busy
a node was. The node, which alone knew, shed scans and nothing else. [Overload](overload.md) tells how they grew.

They did not work. Six one-thread nodes on three cores could save about 550 batches of 5,000 points a second through the Go client. Offered
3,000, release 0.1.0 saved **one** a second, and had not recovered eight seconds after the load fell. One overload also got three different
answers: a wait of 3 s, a failure at once, or a failure after two refusals with seconds of deadline left.

This entry covers clients and a node's door. Failure detection, the loop and HTTP have entries of their own, and so have [sessions](sessions.md).

## What a line should do

Where the excess waits was easy: in the client, where it costs the node nothing. In what order was not.

| order | why not |
|---|---|
| Refuse at once, as before | A hiccup fails queries that had seconds to spare, and so does a batch job with many workers. |
| First come, first served | Every query is served just before its deadline, and for seconds after the overload ends. |
| Newest first | In a closed loop each answer brings a newer query, so the unlucky ones starve though the cluster could serve them all. |
| A random priority for each query | The same, and its two scans still met different thresholds. In the model below it served 70 to 80% of capacity. |
| **First come, first served until the line is old, then a short express line** | Chosen. |

A client cannot tell a closed loop from a flood, except that a flood's line keeps growing. So the line changes its ways once its head has used
a third of its time. A closed loop with more than a second of queries waiting (a third of `Patience`) is then treated as a flood, and some of
its queries fail. We accept that.

## What each part gains

*Modelled*, in the router's tests: five times capacity for 10 s, then half. "Nodes" has three keepers that can serve 1,500 queries a second, where
a refusal costs half a scan. "Client" has 160 idle nodes and a client whose own core can make 500. Each row takes one part away.

| | nodes: served | median wait | normal after | client: served | median wait |
|---|---|---|---|---|---|
| Everything | 99% | 235 ms | 0 s | 99% | 186 ms |
| No express line | 99% | **3,018 ms** | **5.6 s** | 99% | **2,993 ms** |
| No *congested* mark, only refusals | 95% | 258 ms | 0.1 s | 99% | 186 ms |
| No window for each node | **28%** | 502 ms | 1.2 s | 99% | 186 ms |
| No gate for whole queries | 95% | 408 ms | 0.4 s | **0%** | |

On processes, with the load of the first paragraph (single runs, on two virtual machines of one kind):

| batches a second offered | 500 | 1,200 | 3,000 | 200 again |
|---|---|---|---|---|
| 0.1.0: saved | 489 | 474 | 1 | erratic for 8 s |
| b476506: saved | 497 | 798 | 621 | normal within 3 s |

## Wrong guesses

- **That a query's calls need a shared fate at every window.** We built it: the first overloaded window decided, and the others followed. Behind
  the gate it changed nothing, and without the gate it served 87% where independent windows served 95%. The gate, which lets a query in whole, is
  the shared fate. All that is left is that later calls of a query have more room in the express line.
- **That refusals are signal enough.** With nothing but *busy*, a fifth of all calls were refused, since a node stays busy for a round trip after
  the first refusal. Marking answers at half that wait ended it.
- **That one prompt answer shows a window to be sound.** A few calls always slip past a queue, and the gate then grew without end. It now needs a fifth of them.
- **That the gate may go by single calls.** A write to three nodes, of which one had room, looked a third prompt. The gate stayed wide, and 6,800
  writes were half sent and ended as *unknown*. Going by each operation's slowest call left about 200, though that run had more cores.
- **That waiting is free.** At 60,000 queries a second, 90,000 goroutines stood at the gate and each woke four times a second. The client served
  6,800 a second where it could serve 24,000. Now those who hold places expire them, the others sleep, and newcomers are refused as soon as the line stops moving.
- **That a place is held until its answer.** One lost call kept its place for good, and four of them shut a node's window. Calls for one stuck
  range would have done the same. A place now lapses after 200 ms if later calls are prompt, and after a second in any case.
- **That lapsing places were enough for an outage.** In a fault run that cut the cluster in half, queries for dead ranges narrowed the gate and then filled it, and a gateway
  refused queries for sound ranges. An operation whose node has been silent for half a second now gives up its place at once, provided that other nodes are answering.
- **That HTTP's door may shut as soon as a line is old.** When paused nodes woke, the queries that had waited for them all went on at once, and a gateway refused
  one that was owed service. The door now lets a crowd of up to 512 stand for half a second.
- **That an operation can free its own places.** It runs on its caller's goroutine, so 250 slow readers would have held them all. The reader of
  the connection frees a place, and sends the next call.
- **That a hedge may wait when the budget is spent.** With two keepers dead and the third stalling, each hopeless hedge restarted a wait of 750 ms, and
  queries ran out of patience. A test under faults found that, in five runs of six.

## The node's cores

Go has no priorities, so the only way to put peers first is to keep clients' work from being runnable. At most one job runs for each core. That
is not enough on one core, because a busy Go process looks at the network only every 10 ms, and a commit has six hops. `runtime.Gosched` does not
look. Waiting on a pipe that is already readable does, so a job does that each millisecond, and so do flushes and compaction. On one thread, beside work that never blocks (two runs of 100):

| the work calls | a loopback round trip: median | p99 | the work's share of the core |
|---|---|---|---|
| nothing | 34 to 37 ms | 55 to 59 ms | 94 to 97% |
| `runtime.Gosched` | 20 ms | 21 ms | 99% |
| the pipe, each millisecond | **2.0 ms** | **2.1 ms** | 98% |

A write's cost is mostly later and elsewhere, so its wait for a core says little. Writes also go by how long the unanswered ones will take. Any
prompt write keeps that door open, or one range in an election would shut out the rest.

## What is left

- Flushes and compaction take no turns. On a starved core they are up to a third of the CPU, which makes capacity swing.
- A refused call is not decoded, so the balancer knows which node refused and not for which range.
- If over four fifths of a client's queries go to an overloaded range, its other queries share their fate at the gate.
